package io.gridshed.simulator.fleet.runtime;

import io.gridshed.agent.AgentTable;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.session.FromNode;
import io.gridshed.registry.time.TimerWheel;
import io.gridshed.simulator.fleet.link.RouterMappings;
import org.jspecify.annotations.Nullable;

/**
 * Loads the state of a batch of devices into the cache. While one device is handled, its cache misses follow one another. In these
 * short loops, one for each level of references, those of different devices overlap.
 */
final class DevicePrefetcher {
    /** The state of this many devices stays in the second-level cache, and their pages in the TLB. */
    static final int BATCH_SIZE = 64;

    private final SimulatedDevice[] devices;
    private final RouterMappings mappings;
    private final TimerWheel wakeups;
    private final AgentTable agents;
    private final int[] receiverSlots = new int[BATCH_SIZE];
    private final @Nullable FromNode[] messages = new FromNode[BATCH_SIZE];
    private final int[] confirmingSlots = new int[BATCH_SIZE];
    private int receiverCount;
    private int confirmingCount;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long checksum;

    DevicePrefetcher(SimulatedDevice[] devices, RouterMappings mappings, TimerWheel wakeups, AgentTable agents) {
        this.agents = agents;
        this.devices = devices;
        this.mappings = mappings;
        this.wakeups = wakeups;
    }

    boolean isFull() {
        return receiverCount == BATCH_SIZE || confirmingCount == BATCH_SIZE;
    }

    /** Adds a datagram that is about to leave its link; see {@link AccessNetwork}. */
    void addDelivery(int slot, @Nullable Object attachment) {
        if (attachment instanceof FromNode message) {
            messages[receiverCount] = message;
            receiverSlots[receiverCount++] = slot;
        } else if (attachment != null) {
            confirmingSlots[confirmingCount++] = slot;
        }
    }

    void prefetchDeliveries() {
        long sum = prefetchReferences(confirmingSlots, 0, confirmingCount);
        for (int index = 0; index < confirmingCount; index++) {
            sum += devices[confirmingSlots[index]].recorder.prefetchConfirmation();
        }
        for (int index = 0; index < receiverCount; index++) {
            sum += prefetchMessage(messages[index]);
        }
        prefetchDevices(receiverSlots, 0, receiverCount);
        checksum = sum;
        receiverCount = 0;
        confirmingCount = 0;
    }

    /** Loads only what a datagram uses when it enters the link. Its delivery loads the rest. */
    void prefetchReceivers(int[] slots, int count) {
        checksum = prefetchReceivers(slots, 0, count);
    }

    void prefetchDevices(int[] slots, int start, int end) {
        long sum = prefetchReceivers(slots, start, end);
        for (int index = start; index < end; index++) {
            sum += mappings.prefetchMappings(slots[index]) + (wakeups.hasTimer(slots[index]) ? 1 : 0);
        }
        for (int index = start; index < end; index++) {
            sum += devices[slots[index]].prefetchHardware();
        }
        for (int index = start; index < end; index++) {
            sum += devices[slots[index]].prefetchDetails();
        }
        for (int index = start; index < end; index++) {
            sum += devices[slots[index]].readings.prefetchReadings();
        }
        checksum = sum;
    }

    private long prefetchReceivers(int[] slots, int start, int end) {
        long sum = prefetchReferences(slots, start, end);
        for (int index = start; index < end; index++) {
            sum += agents.prefetchRecord(slots[index]);
        }
        for (int index = start; index < end; index++) {
            sum += devices[slots[index]].prefetchReceiver();
        }
        for (int index = start; index < end; index++) {
            sum += agents.prefetchSessions(slots[index]);
        }
        return sum;
    }

    private long prefetchReferences(int[] slots, int start, int end) {
        long sum = 0;
        for (int index = start; index < end; index++) {
            sum += devices[slots[index]].prefetchFields();
        }
        return sum;
    }

    private static long prefetchMessage(@Nullable FromNode message) {
        Command command = message instanceof FromNode.Push push
                ? push.command()
                : message instanceof FromNode.SyncResponse response
                                && response.reply() instanceof SyncReply.Current current
                        ? current.command()
                        : null;
        return command == null ? 0 : command.state().sequenceNumber().index();
    }
}
