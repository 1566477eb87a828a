/** The CSV reader and writer that all files go through. */
@NullMarked
package io.gridshed.files.csv;

import org.jspecify.annotations.NullMarked;
