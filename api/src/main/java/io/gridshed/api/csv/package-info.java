/** The CSV reader and writer that all files go through. */
@NullMarked
package io.gridshed.api.csv;

import org.jspecify.annotations.NullMarked;
