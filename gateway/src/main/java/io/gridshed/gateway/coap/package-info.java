/** Binds CoAP and OSCORE datagrams to the gateway core, without sockets or threads. */
@NullMarked
package io.gridshed.gateway.coap;

import org.jspecify.annotations.NullMarked;
