/** The interface through which runtime code reads time. */
@NullMarked
package io.gridshed.core.time;

import org.jspecify.annotations.NullMarked;
