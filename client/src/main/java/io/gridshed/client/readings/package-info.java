/** The operator API for importing and correcting readings. */
@NullMarked
package io.gridshed.client.readings;

import org.jspecify.annotations.NullMarked;
