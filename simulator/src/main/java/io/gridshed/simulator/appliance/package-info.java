/** Appliance models that know each device's load with and without curtailment. */
@NullMarked
package io.gridshed.simulator.appliance;

import org.jspecify.annotations.NullMarked;
