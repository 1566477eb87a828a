/** Runs the gateway core and its CoAP binding on Netty UDP sockets. */
@NullMarked
package io.gridshed.gateway.udp;

import org.jspecify.annotations.NullMarked;
