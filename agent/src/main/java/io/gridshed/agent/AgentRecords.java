package io.gridshed.agent;

import static java.util.Objects.requireNonNull;

import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.session.DeviceSession;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fixed-length records of an {@link AgentTable}, and a cursor that copies one agent's fields to or from its record. Each
 * {@code transfer} method takes a field's value, and returns the value that the field is to have. So one method of each class
 * lists its fields for both directions.
 */
final class AgentRecords {
    /** A record's parts, which have room for three links. Plain arrays keep the transfer methods small enough to be inlined. */
    private static final int WORDS_PER_AGENT = 80;

    private static final int BYTES_PER_AGENT = 64;

    /** Those of three links and of a probe. */
    private static final int SESSIONS_PER_AGENT = 4;

    private static final int WORDS_PER_CACHE_LINE = 16;

    private final int[] words;
    private final byte[] bytes;

    // Objects of a single agent. Its record says which are present, so most of these elements are never read.
    private final @Nullable DeviceSession[] sessions;
    private final @Nullable DesiredState[] states;
    private final @Nullable String[] eventIds;

    /** Immutable values that many agents have. A record holds their index, and 0 for null. */
    private @Nullable Object[] sharedValues = new Object[1];

    private final Map<Object, Integer> sharedIndexes = new HashMap<>();

    private boolean isLoading;
    private int slot;
    private int wordPosition;
    private int bytePosition;
    private int sessionPosition;
    private long originMillis;

    AgentRecords(int capacity) {
        words = new int[Math.multiplyExact(capacity, WORDS_PER_AGENT)];
        bytes = new byte[capacity * BYTES_PER_AGENT];
        sessions = new DeviceSession[capacity * SESSIONS_PER_AGENT];
        states = new DesiredState[capacity];
        eventIds = new String[capacity];
    }

    void transferAgent(int agentSlot, DeviceAgent agent, boolean loadsAgent) {
        isLoading = loadsAgent;
        slot = agentSlot;
        wordPosition = slot * WORDS_PER_AGENT;
        bytePosition = slot * BYTES_PER_AGENT;
        sessionPosition = slot * SESSIONS_PER_AGENT;
        agent.transferState(this);
        if (wordPosition > (slot + 1) * WORDS_PER_AGENT || bytePosition > (slot + 1) * BYTES_PER_AGENT) {
            throw new IllegalStateException("An agent's fields exceed WORDS_PER_AGENT or BYTES_PER_AGENT");
        }
    }

    long prefetchRecord(int agentSlot) {
        long sum = sessions[agentSlot * SESSIONS_PER_AGENT] == null ? 0 : 1;
        for (int offset = 0; offset < WORDS_PER_AGENT; offset += WORDS_PER_CACHE_LINE) {
            sum += words[agentSlot * WORDS_PER_AGENT + offset];
        }
        // An array starts within a cache line, so each part also reaches into one more.
        return sum
                + words[(agentSlot + 1) * WORDS_PER_AGENT - 1]
                + bytes[agentSlot * BYTES_PER_AGENT]
                + bytes[(agentSlot + 1) * BYTES_PER_AGENT - 1];
    }

    long prefetchSessions(int agentSlot) {
        long sum = 0;
        for (int index = 0; index < SESSIONS_PER_AGENT; index++) {
            DeviceSession session = sessions[agentSlot * SESSIONS_PER_AGENT + index];
            sum += session == null ? 0 : session.prefetchFields();
        }
        return sum;
    }

    boolean transferBoolean(boolean value) {
        return transferByte(value ? 1 : 0) != 0;
    }

    /** @param value from 0 to 255 */
    int transferByte(int value) {
        int offset = bytePosition++;
        if (isLoading) {
            return bytes[offset] & 0xFF;
        }
        bytes[offset] = (byte) value;
        return value;
    }

    int transferInt(int value) {
        int offset = wordPosition++;
        if (isLoading) {
            return words[offset];
        }
        words[offset] = value;
        return value;
    }

    long transferLong(long value) {
        return (long) transferInt((int) (value >>> Integer.SIZE)) << Integer.SIZE
                | Integer.toUnsignedLong(transferInt((int) value));
    }

    /** Transfers the time of the agent's last call. It must precede every {@link #transferNearTime}. */
    long transferPresentTime(long millis) {
        originMillis = transferLong(millis);
        return originMillis;
    }

    /** Keeps {@link Long#MAX_VALUE}, and any time within 24 days of the present. An earlier time becomes the earliest of those. */
    long transferNearTime(long millis) {
        int offset = wordPosition++;
        if (isLoading) {
            int difference = words[offset];
            return difference == Integer.MAX_VALUE ? Long.MAX_VALUE : originMillis + difference;
        }
        long nearMillis =
                Math.min(Math.max(millis, originMillis + Integer.MIN_VALUE), originMillis + Integer.MAX_VALUE);
        words[offset] = (int) (nearMillis - originMillis);
        return millis;
    }

    /** Returns {@code value} or an equal one. */
    @SuppressWarnings({"unchecked", "ReferenceEquality"
    }) // The index was stored for the same field. Identity only spares a lookup.
    <T> @Nullable T transferOptionalShared(@Nullable T value) {
        int offset = bytePosition;
        bytePosition += Character.BYTES;
        Object stored = sharedValues[(bytes[offset] & 0xFF) << Byte.SIZE | (bytes[offset + 1] & 0xFF)];
        if (isLoading) {
            return (T) stored;
        }
        if (stored != value) {
            storeSharedIndex(offset, value == null ? 0 : findSharedIndex(value));
        }
        return value;
    }

    <T> T transferShared(T value) {
        return requireNonNull(transferOptionalShared(value));
    }

    @Nullable
    DeviceSession transferSession(@Nullable DeviceSession session) {
        int index = sessionPosition++;
        if (isLoading) {
            return sessions[index];
        }
        storeReference(sessions, index, session);
        return session;
    }

    @Nullable
    DesiredState transferState(@Nullable DesiredState state) {
        return transferRareObject(states, state);
    }

    @Nullable
    String transferEventId(@Nullable String eventId) {
        return transferRareObject(eventIds, eventId);
    }

    private <T> @Nullable T transferRareObject(@Nullable T[] column, @Nullable T value) {
        boolean wasPresent = bytes[bytePosition] != 0;
        boolean isPresent = transferBoolean(value != null);
        if (isLoading) {
            return isPresent ? column[slot] : null;
        }
        if (isPresent || wasPresent) {
            storeReference(column, slot, value);
        }
        return value;
    }

    /** Every store of a reference makes the next young collection scan its part of the array. */
    @SuppressWarnings("ReferenceEquality")
    private static <T> void storeReference(@Nullable T[] column, int index, @Nullable T value) {
        if (column[index] != value) {
            column[index] = value;
        }
    }

    private void storeSharedIndex(int offset, int index) {
        bytes[offset] = (byte) (index >>> Byte.SIZE);
        bytes[offset + 1] = (byte) index;
    }

    private int findSharedIndex(Object value) {
        Integer index = sharedIndexes.get(value);
        if (index == null) {
            index = sharedValues.length;
            if (index > Character.MAX_VALUE) {
                throw new IllegalStateException(
                        "The agents know more than " + (int) Character.MAX_VALUE + " nodes and node lists");
            }
            sharedIndexes.put(value, index);
            sharedValues = Arrays.copyOf(sharedValues, index + 1);
            sharedValues[index] = value;
        }
        return index;
    }
}
