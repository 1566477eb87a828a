/** Copies a replicated log's entries and snapshots to an object store, and replays them. It starts no thread. */
@NullMarked
package io.gridshed.archive;

import org.jspecify.annotations.NullMarked;
