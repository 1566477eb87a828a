/** gRPC between nodes, over mutual TLS. */
@NullMarked
package io.gridshed.api.rpc;

import org.jspecify.annotations.NullMarked;
