package io.gridshed.gateway.shard;

import io.gridshed.protocol.session.SessionTable;
import io.gridshed.protocol.session.SlotRecords.Field;

/**
 * The layout of the 128 bytes that a shard keeps for each device, on any transport. Words 0 to 8 are the OSCORE session of
 * {@link SessionTable}, and word 15 and the upper half of word 14 are free.
 */
public final class SessionRecord {
    static final int WORD_COUNT = 16;

    /** Where CoAP pushes go. */
    public static final Field ADDRESS = new Field(9, 0, 60);
    /** Whether the previous address has sent a replay since the newest request. */
    public static final Field IS_ADDRESS_CONTESTED = new Field(9, 60, 1);

    static final Field CONTACT_SECONDS = new Field(10, 0, 32);
    static final Field ROUND_TRIP_MILLIS = new Field(10, 32, 16);
    /** The device's rank for this node at its last sync, from 0 for the primary. */
    static final Field NODE_RANK = new Field(10, 48, 2);

    static final Field HAS_OPT_OUT_REPORT = new Field(10, 50, 1);

    static final Field REQUEST_REFILL_MILLIS = new Field(11, 0, 32);
    static final Field CONFIRMATION_REFILL_MILLIS = new Field(11, 32, 32);
    static final Field READING_FINGERPRINT = new Field(12, 0, 64);

    /** This and the next hold the low bits of a time. */
    static final Field FIRST_PUSH_MILLIS = new Field(13, 0, 16);

    static final Field LAST_PUSH_MILLIS = new Field(13, 16, 16);
    static final Field PUSH_ATTEMPT_COUNT = new Field(13, 32, 8);
    static final Field PUSH_STATE = new Field(13, 40, 8);
    /** Whether the confirmation of the first attempt measures the node's link. */
    static final Field IS_PUSH_SAMPLED = new Field(13, 48, 1);

    /** That of the key from which the OSCORE session derives. */
    public static final Field KEY_GENERATION = new Field(14, 0, 32);

    private SessionRecord() {}
}
