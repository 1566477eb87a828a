/** The replicated log on Apache Ratis, with the rules of {@code consensus} attached and its defects corrected. */
@NullMarked
package io.gridshed.replication.raft;

import org.jspecify.annotations.NullMarked;
