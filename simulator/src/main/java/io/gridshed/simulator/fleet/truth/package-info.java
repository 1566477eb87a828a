/** The true shed of each event, which no server can read. */
@NullMarked
package io.gridshed.simulator.fleet.truth;

import org.jspecify.annotations.NullMarked;
