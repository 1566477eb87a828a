/** Checks a recorded history against the promises, with one checker per promise. */
@NullMarked
package io.gridshed.simulator.check;

import org.jspecify.annotations.NullMarked;
