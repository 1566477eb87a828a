/** Scenario files and their timelines. */
@NullMarked
package io.gridshed.simulator.scenario;

import org.jspecify.annotations.NullMarked;
