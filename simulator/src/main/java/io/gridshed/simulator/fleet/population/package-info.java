/** The homes and devices of a scenario, derived from its seed. */
@NullMarked
package io.gridshed.simulator.fleet.population;

import org.jspecify.annotations.NullMarked;
