/** gRPC between nodes, over mutual TLS. */
@NullMarked
package io.gridshed.server.rpc;

import org.jspecify.annotations.NullMarked;
