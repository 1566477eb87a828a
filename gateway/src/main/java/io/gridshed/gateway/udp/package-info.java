/** Runs the gateway core and its CoAP binding on UDP sockets and threads. */
@NullMarked
package io.gridshed.gateway.udp;

import org.jspecify.annotations.NullMarked;
