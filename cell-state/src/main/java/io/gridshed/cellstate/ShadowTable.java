package io.gridshed.cellstate;

import io.gridshed.protocol.message.DesiredState;

/**
 * Every device's committed desired state, by {@code deviceIndex}.
 *
 * <p>Each index below the registry's device count has a state: enrollment gives it a numbered release. Any thread may
 * read, without locks. Each getter is atomic by itself, and a device's state never goes back. A reader may observe an
 * entry on some devices before others; a completed read barrier implies that earlier entries are visible on all.
 */
public interface ShadowTable {
    /** Returns the whole state. Equal sequence numbers give equal states, on every node. */
    DesiredState getDesiredState(int deviceIndex);

    /** Returns an object with which one thread reads whole states without allocation. */
    ShadowCursor createCursor();

    /** Returns the epoch of the state's sequence number. */
    long getEpoch(int deviceIndex);

    /** Returns the index of the state's sequence number. */
    long getIndex(int deviceIndex);

    /** Returns the index of the last change other than a renewal. A device that confirmed this one needs no push. */
    long getCommandIndex(int deviceIndex);

    /** Returns whether the state is a curtailment, expired or not. */
    boolean isCurtailment(int deviceIndex);

    /** Returns when a curtailment ends if its lease is renewed: at the device's restore time or its program's limit. For an event's release, returns its time. */
    long getCurtailmentEndMillis(int deviceIndex);

    /** Returns how long the lease of a curtailment lasts from its command or renewal. */
    long getLeaseMillis(int deviceIndex);

    /** Returns when the device reaches its program's duration limit, or {@code Long.MAX_VALUE} if the state has none. */
    long getLimitEndMillis(int deviceIndex);
}
