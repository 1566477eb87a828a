/** The transport-independent gateway core. It has no sockets or threads, and reads time through interfaces. */
@NullMarked
package io.gridshed.gateway.shard;

import org.jspecify.annotations.NullMarked;
