/** The CSV reader and writer that all files go through. */
@NullMarked
package io.gridshed.client.csv;

import org.jspecify.annotations.NullMarked;
