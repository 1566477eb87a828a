/** The history directory of a run: record types, writers and streaming readers. */
@NullMarked
package io.gridshed.simulator.history;

import org.jspecify.annotations.NullMarked;
