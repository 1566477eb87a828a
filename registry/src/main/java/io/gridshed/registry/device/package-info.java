/** The devices of a region, in primitive columns. */
@NullMarked
package io.gridshed.registry.device;

import org.jspecify.annotations.NullMarked;
