/** Runs a group of devices on one thread. Nothing here is thread-safe unless it says so. */
@NullMarked
package io.gridshed.simulator.fleet.runtime;

import org.jspecify.annotations.NullMarked;
