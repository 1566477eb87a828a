/** Generating a cluster's configuration and secrets. */
@NullMarked
package io.gridshed.server.cluster;

import org.jspecify.annotations.NullMarked;
