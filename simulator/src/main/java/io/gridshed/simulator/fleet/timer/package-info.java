/** Millisecond timer wheels for one event loop. */
@NullMarked
package io.gridshed.simulator.fleet.timer;

import org.jspecify.annotations.NullMarked;
