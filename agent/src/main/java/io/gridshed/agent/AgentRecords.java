package io.gridshed.agent;

import static java.util.Objects.requireNonNull;

import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.session.DeviceSession;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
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
    /** Six cache lines. The last three hold one link each. */
    static final int RECORD_LENGTH = 384;

    /** Those of three links and of a probe. */
    static final int SESSIONS_PER_AGENT = 4;

    private static final int CACHE_LINE_LENGTH = 64;
    private static final VarHandle CHAR_VIEW =
            MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.nativeOrder());
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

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
    private int position;
    private int sessionPosition;
    private long originMillis;

    AgentRecords(int capacity) {
        bytes = new byte[Math.multiplyExact(capacity, RECORD_LENGTH)];
        sessions = new DeviceSession[capacity * SESSIONS_PER_AGENT];
        states = new DesiredState[capacity];
        eventIds = new String[capacity];
    }

    void transferAgent(int agentSlot, DeviceAgent agent, boolean loadsAgent) {
        isLoading = loadsAgent;
        slot = agentSlot;
        position = slot * RECORD_LENGTH;
        sessionPosition = slot * SESSIONS_PER_AGENT;
        agent.transferState(this);
        if (position > (slot + 1) * RECORD_LENGTH) {
            throw new IllegalStateException("An agent's fields exceed RECORD_LENGTH=" + RECORD_LENGTH);
        }
    }

    long prefetchRecord(int agentSlot) {
        long sum = sessions[agentSlot * SESSIONS_PER_AGENT] == null ? 0 : 1;
        for (int offset = 0; offset < RECORD_LENGTH; offset += CACHE_LINE_LENGTH) {
            sum += bytes[agentSlot * RECORD_LENGTH + offset];
        }
        return sum;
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
        int offset = position++;
        if (isLoading) {
            return bytes[offset] & 0xFF;
        }
        bytes[offset] = (byte) value;
        return value;
    }

    int transferInt(int value) {
        int offset = advancePosition(Integer.BYTES);
        if (isLoading) {
            return (int) INT_VIEW.get(bytes, offset);
        }
        INT_VIEW.set(bytes, offset, value);
        return value;
    }

    long transferLong(long value) {
        int offset = advancePosition(Long.BYTES);
        if (isLoading) {
            return (long) LONG_VIEW.get(bytes, offset);
        }
        LONG_VIEW.set(bytes, offset, value);
        return value;
    }

    /** Transfers the time of the agent's last call. It must precede every {@link #transferNearTime}. */
    long transferPresentTime(long millis) {
        originMillis = transferLong(millis);
        return originMillis;
    }

    /** Keeps {@link Long#MAX_VALUE}, and any time within 24 days of the present. An earlier time becomes the earliest of those. */
    long transferNearTime(long millis) {
        int offset = advancePosition(Integer.BYTES);
        if (isLoading) {
            int difference = (int) INT_VIEW.get(bytes, offset);
            return difference == Integer.MAX_VALUE ? Long.MAX_VALUE : originMillis + difference;
        }
        long nearMillis =
                Math.min(Math.max(millis, originMillis + Integer.MIN_VALUE), originMillis + Integer.MAX_VALUE);
        INT_VIEW.set(bytes, offset, (int) (nearMillis - originMillis));
        return millis;
    }

    /** Returns {@code value} or an equal one. */
    @SuppressWarnings({"unchecked", "ReferenceEquality"
    }) // The index was stored for the same field. Identity only spares a lookup.
    <T> @Nullable T transferOptionalShared(@Nullable T value) {
        int offset = advancePosition(Character.BYTES);
        Object stored = sharedValues[(char) CHAR_VIEW.get(bytes, offset)];
        if (isLoading) {
            return (T) stored;
        }
        if (stored != value) {
            CHAR_VIEW.set(bytes, offset, value == null ? (char) 0 : findSharedIndex(value));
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
        boolean wasPresent = bytes[position] != 0;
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

    private int advancePosition(int length) {
        int offset = position;
        position = offset + length;
        return offset;
    }

    private char findSharedIndex(Object value) {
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
        return (char) index.intValue();
    }
}
