package io.gridshed.agent;

import static java.util.Objects.requireNonNull;

import io.gridshed.agent.platform.CredentialSource;
import io.gridshed.agent.platform.DevicePlatform;
import org.jspecify.annotations.Nullable;

/**
 * Holds many agents of one {@link AgentRuntime}, which use no MQTT, as flat records. One agent at a time is loaded into objects,
 * and runs the same code as any other. Not thread-safe.
 */
public final class AgentTable {
    private static final int NO_SLOT = -1;

    private final AgentRecords records;
    private @Nullable DeviceAgent agent;
    private int loadedSlot = NO_SLOT;
    private boolean isChanged;

    /** The platform of an agent in a table. A record does not hold the credentials, which an agent seldom needs. */
    public interface Device extends DevicePlatform, CredentialSource {}

    public AgentTable(int capacity) {
        records = new AgentRecords(capacity);
    }

    /** Replaces the agent in {@code slot}. The table reuses the objects of {@code newAgent}, as if {@link #updateAgent} had returned it. */
    public void putAgent(int slot, DeviceAgent newAgent) {
        storeChanges();
        agent = newAgent;
        loadedSlot = slot;
        isChanged = true;
    }

    /** Returns the agent in {@code slot}, for calls that change nothing. It is valid until a call with another slot. */
    public DeviceAgent readAgent(int slot, Device device) {
        DeviceAgent loaded = requireNonNull(agent);
        if (slot != loadedSlot) {
            storeChanges();
            loaded.attachDevice(device);
            records.transferAgent(slot, loaded, /* loadsAgent= */ true);
            loadedSlot = slot;
        }
        return loaded;
    }

    /** As {@link #readAgent}, for any calls. */
    public DeviceAgent updateAgent(int slot, Device device) {
        DeviceAgent loaded = readAgent(slot, device);
        isChanged = true;
        return loaded;
    }

    /** Loads the record into the cache, and returns a value that depends on the loads. */
    public long prefetchRecord(int slot) {
        return records.prefetchRecord(slot);
    }

    /** Likewise, for the sessions to which the record refers. */
    public long prefetchSessions(int slot) {
        return records.prefetchSessions(slot);
    }

    private void storeChanges() {
        if (isChanged) {
            records.transferAgent(loadedSlot, requireNonNull(agent), /* loadsAgent= */ false);
            isChanged = false;
        }
    }
}
