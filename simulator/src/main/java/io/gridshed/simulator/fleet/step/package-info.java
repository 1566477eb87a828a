/** Timeline steps that act on devices, and their selectors. */
@NullMarked
package io.gridshed.simulator.fleet.step;

import org.jspecify.annotations.NullMarked;
