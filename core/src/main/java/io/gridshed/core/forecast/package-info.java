/** Forecasts a region's uncurtailed load from its stored readings and its imported weather. */
@NullMarked
package io.gridshed.core.forecast;

import org.jspecify.annotations.NullMarked;
