/** Shares each node's device observations with the other nodes of its cell. */
@NullMarked
package io.gridshed.gateway.digest;

import org.jspecify.annotations.NullMarked;
