/** The binary encoding of device messages. */
@NullMarked
package io.gridshed.protocol.payload;

import org.jspecify.annotations.NullMarked;
