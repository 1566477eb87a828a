/** Creating a cluster's files, and running its nodes as local processes. */
@NullMarked
package io.gridshed.api.cluster;

import org.jspecify.annotations.NullMarked;
