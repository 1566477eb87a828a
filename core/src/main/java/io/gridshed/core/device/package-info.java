/** The devices of a region, in primitive columns. */
@NullMarked
package io.gridshed.core.device;

import org.jspecify.annotations.NullMarked;
