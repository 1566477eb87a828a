/** Creating a cluster's files, and running its nodes as local processes. */
@NullMarked
package io.gridshed.server.cluster;

import org.jspecify.annotations.NullMarked;
