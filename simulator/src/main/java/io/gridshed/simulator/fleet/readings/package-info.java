/** The reading buffers of simulated devices. */
@NullMarked
package io.gridshed.simulator.fleet.readings;

import org.jspecify.annotations.NullMarked;
