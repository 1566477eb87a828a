/** The transport-independent messages that devices and region nodes exchange. All types are immutable. */
@NullMarked
package io.gridshed.protocol.message;

import org.jspecify.annotations.NullMarked;
