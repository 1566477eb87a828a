/** The simulated fleet: real device agents on simulated links, over shared UDP sockets. */
@NullMarked
package io.gridshed.simulator.fleet;

import org.jspecify.annotations.NullMarked;
