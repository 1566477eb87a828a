/** A scaled model of one cell's processors and links, which runs production agents and gateways in simulated time. */
@NullMarked
package io.gridshed.simulator.capacity;

import org.jspecify.annotations.NullMarked;
