package io.gridshed.gateway.shard;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.cellstate.CellListener;
import io.gridshed.cellstate.ShadowTable;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.settlement.readings.ReadingSink;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Assembles one node's gateway without its transports. No part keeps a reference to this class: a transport takes what
 * it needs from the getters while it is constructed. Thread-safe.
 *
 * <p>A driver calls {@link Worker#runOnce} on every shard and backlog worker, each from one thread, or all from the
 * single thread of a simulation.
 */
public final class GatewayCore {
    private final GatewaySettings settings;
    private final DeviceRegistry registry;
    private final GatewayCounters counters = new GatewayCounters();
    private final List<Consumer<WakeReason>> wakeListeners = new CopyOnWriteArrayList<>();
    private final ControlReplica control;
    private final DigestExchange digests;
    private final DeviceObservations observations;

    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final BacklogCreditAllocator credits;
    private final CongestionController congestion;
    private final WorkerGroup<GatewayShard> shards;
    private final WorkerGroup<BacklogWorker> backlogWorkers;

    private GatewayCore(GatewaySettings settings, int processorCount, GatewayDependencies dependencies) {
        this.settings = settings;
        control = dependencies.control();
        digests = dependencies.digests();
        observations = digests.getObservations();
        registry = control.getState().getRegistry();
        clock = new GatewayClock(dependencies.timeSource(), dependencies.control());
        barriers = new BarrierScheduler(
                dependencies.control(),
                dependencies.timeSource(),
                settings.barrierIntervalMs(),
                counters,
                () -> wakeShards(WakeReason.BARRIER_COMPLETED));
        credits = new BacklogCreditAllocator(
                dependencies.readingSink(),
                settings.initialExchangesPerS(),
                Objects.requireNonNull(dependencies.nodeLists().get(dependencies.region()))
                        .getNodes()
                        .size());
        congestion = new CongestionController(settings.initialExchangesPerS(), clock.getMonotonicMillis());
        shards = WorkerGroup.createGroup(
                new ShardLayout(
                        settings.computeShardCount(processorCount),
                        dependencies.digests().getObservations()::isExpected),
                SessionRecord.WORD_COUNT,
                slots -> createShard(dependencies, slots));
        backlogWorkers = WorkerGroup.createGroup(
                new ShardLayout(settings.backlogThreadCount(), _ -> false),
                BacklogWorker.RECORD_WORD_COUNT,
                slots -> createBacklogWorker(dependencies, slots));
    }

    /** Creates the core and subscribes it to shadow changes. {@code processorCount} sizes an unset shard count. */
    public static GatewayCore createCore(
            GatewaySettings settings, int processorCount, GatewayDependencies dependencies) {
        checkArgument(
                dependencies.nodeLists().containsKey(dependencies.region()),
                "nodeLists has no entry for region=%s",
                dependencies.region());
        var core = new GatewayCore(settings, processorCount, dependencies);
        List<GatewayShard> shards = core.shards.workers();
        dependencies.control().getState().addListener(new CellListener() {
            @Override
            public void handleShadowChange(RoaringBitmap deviceIndexes) {
                shards.forEach(shard -> shard.reportShadowChange(deviceIndexes));
                core.wakeShards(WakeReason.COMMANDS_CHANGED);
                dependencies.digests().reportCommandChange();
            }
        });
        return core;
    }

    /** {@code listener} runs on threads of the control log, and must not block. */
    public void addWakeListener(Consumer<WakeReason> listener) {
        wakeListeners.add(listener);
    }

    public WorkerGroup<GatewayShard> getShards() {
        return shards;
    }

    public WorkerGroup<BacklogWorker> getBacklogWorkers() {
        return backlogWorkers;
    }

    public GatewaySettings getSettings() {
        return settings;
    }

    /** Returns false while this node hands its devices to the others. */
    public boolean isNodeListed() {
        return digests.getDeviceNodeLists().isLocalNodeListed();
    }

    public GatewayCounters getCounters() {
        return counters;
    }

    public DeviceRegistry getRegistry() {
        return registry;
    }

    public ControlReplica getControl() {
        return control;
    }

    public DeviceObservations getObservations() {
        return observations;
    }

    public GatewayClock getClock() {
        return clock;
    }

    public CongestionController getCongestion() {
        return congestion;
    }

    public BarrierScheduler getBarriers() {
        return barriers;
    }

    private GatewayShard createShard(GatewayDependencies dependencies, DeviceSlots slots) {
        ShadowTable shadows = dependencies.control().getState().getShadows();
        var sessions = new SessionStates(registry, slots.getRecords());
        var prefetcher = new DevicePrefetcher(slots, sessions, digests.getObservations(), shadows);
        var budget = new DatagramBudget(congestion, slots.getShardCount(), clock.getMonotonicMillis());
        var tables = new PushScheduler.Tables(slots, sessions, shadows, prefetcher);
        var pushes = new PushScheduler(settings, clock, barriers, counters, digests, budget, tables);
        var grants = new SyncResponder.Grants(credits, budget);
        var nodeLists = new SyncResponder.NodeLists(
                new NodeAssigner(digests, budget.getReplyRatePerMillisecond()), dependencies.nodeLists());
        var handlers = new GatewayShard.Handlers(
                pushes,
                new SyncResponder(
                        clock,
                        barriers,
                        counters,
                        dependencies.control().getState(),
                        nodeLists,
                        grants,
                        tables,
                        pushes),
                new ObservationRecorder(
                        clock, barriers, counters, dependencies.control().getState(), digests, slots, pushes),
                new OptOutRecorder(dependencies.control(), barriers, slots, sessions),
                createUploadBatcher(dependencies, slots, ReadingSink.Priority.CURRENT),
                new UnconfirmedCommands(clock, dependencies.control().getState(), digests.getObservations()),
                prefetcher);
        return new GatewayShard(settings, clock, barriers, counters, slots, sessions, budget, handlers);
    }

    private BacklogWorker createBacklogWorker(GatewayDependencies dependencies, DeviceSlots slots) {
        return new BacklogWorker(
                settings,
                clock,
                counters,
                slots,
                createUploadBatcher(dependencies, slots, ReadingSink.Priority.BACKLOG));
    }

    private UploadBatcher createUploadBatcher(
            GatewayDependencies dependencies, DeviceSlots slots, ReadingSink.Priority priority) {
        return new UploadBatcher(
                clock,
                barriers,
                counters,
                dependencies.control().getState(),
                credits,
                dependencies.readingSink(),
                slots,
                priority);
    }

    private void wakeShards(WakeReason reason) {
        wakeListeners.forEach(listener -> listener.accept(reason));
    }
}
