/** The scenario steps that describe faults of servers, their links, clocks and disks. */
@NullMarked
package io.gridshed.simulator.fault;

import org.jspecify.annotations.NullMarked;
