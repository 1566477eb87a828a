/** Simulated time, hosts, processes, threads and RPC. */
@NullMarked
package io.gridshed.simulator.deterministic.runtime;

import org.jspecify.annotations.NullMarked;
