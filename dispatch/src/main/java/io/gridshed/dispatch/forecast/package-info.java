/** Forecasts a region's uncurtailed load from its stored readings and its imported weather. */
@NullMarked
package io.gridshed.dispatch.forecast;

import org.jspecify.annotations.NullMarked;
