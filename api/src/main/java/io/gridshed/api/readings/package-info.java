/** The operator API for importing and correcting readings. */
@NullMarked
package io.gridshed.api.readings;

import org.jspecify.annotations.NullMarked;
