package io.gridshed.gateway.shard;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.region.ControlTiming;
import io.gridshed.core.region.RegionListener;
import io.gridshed.core.time.TimeSource;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's gateway without its transports: the shards, the backlog workers and what they share. Thread-safe.
 *
 * <p>A driver calls {@link Worker#runOnce} on every shard and backlog worker, each from one thread, or all from the
 * single thread of a simulation.
 */
public final class GatewayCore {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayCore.class);
    private static final long DELIVERY_TIMEOUT_MILLIS = ControlTiming.DELIVERY_TIMEOUT.toMillis();
    private static final long DELIVERY_TIMEOUT_NANOS = ControlTiming.DELIVERY_TIMEOUT.toNanos();
    private static final int MAX_AUTOMATIC_SHARD_COUNT = 8;

    private final GatewaySettings settings;
    private final GatewayDependencies dependencies;
    private final DeviceRegistry registry;
    private final ShardLayout layout;
    private final ShardLayout backlogLayout;
    private final GatewayCounters counters = new GatewayCounters();
    private final BarrierScheduler barriers;
    private final BacklogCreditAllocator credits;
    private final PeerLiveness peerLiveness = new PeerLiveness();
    private final long originNanos;
    private final List<GatewayShard> shards = new ArrayList<>();
    private final List<BacklogWorker> backlogWorkers = new ArrayList<>();

    private GatewayCore(GatewaySettings settings, int processorCount, GatewayDependencies dependencies) {
        this.settings = settings;
        this.dependencies = dependencies;
        registry = dependencies.control().getState().getRegistry();
        layout = new ShardLayout(
                settings.shardCount() > 0
                        ? settings.shardCount()
                        : Math.clamp(processorCount * 2 / 3, 1, MAX_AUTOMATIC_SHARD_COUNT),
                dependencies.observations()::isExpected);
        backlogLayout = new ShardLayout(settings.backlogThreadCount(), _ -> false);
        barriers = new BarrierScheduler(
                dependencies.control(), dependencies.timeSource(), settings.barrierIntervalMs(), counters);
        credits = new BacklogCreditAllocator(dependencies.readingSink());
        originNanos = dependencies.timeSource().getMonotonicNanos();
    }

    /** Creates the core and subscribes it to shadow changes. {@code processorCount} sizes an unset shard count. */
    public static GatewayCore createCore(
            GatewaySettings settings, int processorCount, GatewayDependencies dependencies) {
        checkArgument(
                dependencies.nodeLists().containsKey(dependencies.region()),
                "nodeLists has no entry for region=%s",
                dependencies.region());
        var core = new GatewayCore(settings, processorCount, dependencies);
        for (int shardIndex = 0; shardIndex < core.layout.shardCount(); shardIndex++) {
            core.shards.add(new GatewayShard(core, shardIndex));
        }
        for (int workerIndex = 0; workerIndex < core.backlogLayout.shardCount(); workerIndex++) {
            core.backlogWorkers.add(new BacklogWorker(core));
        }
        dependencies.control().getState().addListener(new RegionListener() {
            @Override
            public void handleShadowChange(RoaringBitmap deviceIndexes) {
                core.shards.forEach(shard -> shard.reportShadowChange(deviceIndexes));
            }
        });
        return core;
    }

    public List<GatewayShard> getShards() {
        return Collections.unmodifiableList(shards);
    }

    public List<BacklogWorker> getBacklogWorkers() {
        return Collections.unmodifiableList(backlogWorkers);
    }

    /** Returns the shard that owns the device's session. */
    public GatewayShard getShard(int deviceIndex) {
        return shards.get(layout.getShardIndex(deviceIndex));
    }

    public BacklogWorker getBacklogWorker(int deviceIndex) {
        return backlogWorkers.get(backlogLayout.getShardIndex(deviceIndex));
    }

    public GatewaySettings getSettings() {
        return settings;
    }

    public ShardLayout getLayout() {
        return layout;
    }

    public GatewayCounters getCounters() {
        return counters;
    }

    public DeviceRegistry getRegistry() {
        return registry;
    }

    public TimeSource getTimeSource() {
        return dependencies.timeSource();
    }

    /** Returns the write deadline of a message that carries no curtailment. */
    public long getDefaultWriteDeadlineNanos() {
        return getTimeSource().getMonotonicNanos() + DELIVERY_TIMEOUT_NANOS;
    }

    /** Returns the monotonic time since the core was created. */
    public long getMonotonicMillis() {
        return (getTimeSource().getMonotonicNanos() - originNanos) / 1_000_000;
    }

    /** Returns whether a read barrier has completed since the start. Until then the registry may be arbitrarily old. */
    public boolean hasCaughtUp() {
        return barriers.getNewestCompleted().number() > 0;
    }

    /** Counts a session that displaced another. Two units with one key do that to each other without end. */
    public void recordReplacedSession(int deviceIndex) {
        counters.incrementCount(GatewayCounter.SESSIONS_REPLACED);
        if (LOG.isDebugEnabled()) {
            LOG.debug("A new session of device_id={} replaced its previous one", registry.getDeviceId(deviceIndex));
        }
    }

    /** Notes that a digest of another node has arrived. */
    public void recordPeerDigest(String nodeId) {
        peerLiveness.recordDigest(nodeId, getMonotonicMillis());
    }

    PeerLiveness getPeerLiveness() {
        return peerLiveness;
    }

    GatewayDependencies getDependencies() {
        return dependencies;
    }

    ControlReplica getControl() {
        return dependencies.control();
    }

    DeviceObservations getObservations() {
        return dependencies.observations();
    }

    public ShardLayout getBacklogLayout() {
        return backlogLayout;
    }

    BarrierScheduler getBarriers() {
        return barriers;
    }

    BacklogCreditAllocator getCredits() {
        return credits;
    }

    static Command createCommand(DesiredState state, long regionTimeMillis) {
        return new Command(state, regionTimeMillis + DELIVERY_TIMEOUT_MILLIS);
    }
}
