/** A center node: its settings and the assembly of its parts. */
@NullMarked
package io.gridshed.center;

import org.jspecify.annotations.NullMarked;
