/** Non-blocking UDP sockets that move datagrams in batches. They depend on no other part of the gateway. */
@NullMarked
package io.gridshed.gateway.socket;

import org.jspecify.annotations.NullMarked;
