/** The replicated log on Apache Ratis, with the safeguards that docs/replication.md describes. */
@NullMarked
package io.gridshed.replication.raft;

import org.jspecify.annotations.NullMarked;
