/** Keeps the record stores of state machines on disk and in snapshots. */
@NullMarked
package io.gridshed.server.store;

import org.jspecify.annotations.NullMarked;
