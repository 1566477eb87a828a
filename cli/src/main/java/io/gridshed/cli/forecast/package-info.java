/** The commands for weather and forecasts. */
@NullMarked
package io.gridshed.cli.forecast;

import org.jspecify.annotations.NullMarked;
