/** The rules that Gridshed adds to Raft, which docs/internals/replication.md describes. They use no Raft library. */
@NullMarked
package io.gridshed.replication.consensus;

import org.jspecify.annotations.NullMarked;
