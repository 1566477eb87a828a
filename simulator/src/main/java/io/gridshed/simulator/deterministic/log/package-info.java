/** A replicated log on the simulated network and disks. */
@NullMarked
package io.gridshed.simulator.deterministic.log;

import org.jspecify.annotations.NullMarked;
