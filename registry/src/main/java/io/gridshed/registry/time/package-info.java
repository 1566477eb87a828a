/** The interface through which runtime code reads time. */
@NullMarked
package io.gridshed.registry.time;

import org.jspecify.annotations.NullMarked;
