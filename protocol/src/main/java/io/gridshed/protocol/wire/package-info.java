/** Bounds-checked readers and writers of the integers and strings that all binary formats consist of. */
@NullMarked
package io.gridshed.protocol.wire;

import org.jspecify.annotations.NullMarked;
