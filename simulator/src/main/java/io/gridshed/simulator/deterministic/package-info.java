/** Runs a whole cluster and its devices from a seed, on one thread and in simulated time. */
@NullMarked
package io.gridshed.simulator.deterministic;

import org.jspecify.annotations.NullMarked;
