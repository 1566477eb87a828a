/** A connector's end of the link. Only its gRPC transport has sockets or threads. */
@NullMarked
package io.gridshed.connector.link;

import org.jspecify.annotations.NullMarked;
