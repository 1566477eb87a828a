/** Runs a scenario against real server processes and records its history. */
@NullMarked
package io.gridshed.simulator.runner;

import org.jspecify.annotations.NullMarked;
