/** The node's replica of the center's log. */
@NullMarked
package io.gridshed.center.log;

import org.jspecify.annotations.NullMarked;
