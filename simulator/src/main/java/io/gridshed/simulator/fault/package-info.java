/** Faults of servers, their links, clocks and disks, injected from outside the server processes. */
@NullMarked
package io.gridshed.simulator.fault;

import org.jspecify.annotations.NullMarked;
