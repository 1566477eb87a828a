/** The records of the market routes. */
@NullMarked
package io.gridshed.client.markets;

import org.jspecify.annotations.NullMarked;
