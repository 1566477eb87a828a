/** The operator API for importing and correcting readings. */
@NullMarked
package io.gridshed.files.readings;

import org.jspecify.annotations.NullMarked;
