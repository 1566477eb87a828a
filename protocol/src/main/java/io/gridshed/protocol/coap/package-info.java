/** The message format of CoAP (RFC 7252). */
@NullMarked
package io.gridshed.protocol.coap;

import org.jspecify.annotations.NullMarked;
