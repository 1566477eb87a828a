/** Random streams that derive from a seed, a device and a purpose. */
@NullMarked
package io.gridshed.simulator.random;

import org.jspecify.annotations.NullMarked;
