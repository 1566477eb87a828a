package io.gridshed.replication;

/**
 * The outcome of a successful append.
 *
 * @param index the entry's log index
 * @param result what {@link StateMachine#applyEntry} returned for it
 */
public record AppliedEntry(long index, byte[] result) {}
