/** Computes report.json from a history directory. */
@NullMarked
package io.gridshed.simulator.report;

import org.jspecify.annotations.NullMarked;
