/** The device-facing side of a cell node. */
@NullMarked
package io.gridshed.gateway;

import org.jspecify.annotations.NullMarked;
