/** The cluster and server commands. */
@NullMarked
package io.gridshed.cli.cluster;

import org.jspecify.annotations.NullMarked;
