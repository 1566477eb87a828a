package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.Partition;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.observation.DeviceObservation;
import io.gridshed.proto.observation.EventAggregate;
import io.gridshed.proto.observation.EventCounts;
import io.gridshed.proto.observation.ImplausiblePowerQuery;
import io.gridshed.proto.observation.ObservationAnswer;
import io.gridshed.proto.observation.ObservationQuery;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.roaringbitmap.RoaringBitmap;

/** Answers an {@link ObservationQuery} from one node's observations, in time linear in its partition. Thread-safe. */
public final class PartitionReader {
    private final CellState state;
    private final DeviceRegistry registry;
    private final DeviceObservations observations;
    private final DispatchSettings settings;
    private final OverlapIndex overlaps;
    private final PartitionPresence presence;
    private final Map<String, PartitionSampler> samplersByEventId = new ConcurrentHashMap<>();

    public PartitionReader(CellState state, DeviceObservations observations, DispatchSettings settings) {
        this.state = state;
        this.observations = observations;
        this.settings = settings;
        registry = state.getRegistry();
        overlaps = new OverlapIndex(state);
        presence = new PartitionPresence(state);
    }

    /** Returns the observations of a region whose only node has {@code observations}. */
    public static CellObservations readWholeRegion(
            CellState state, DeviceObservations observations, DispatchSettings settings) {
        var reader = new PartitionReader(state, observations, settings);
        return new CellObservations(
                state,
                observations,
                query -> List.of(reader.answerQuery(query, Partition.createWholePartition(state.getRegistry()))));
    }

    /** The node must have applied the query's log index. */
    public ObservationAnswer answerQuery(ObservationQuery query, Partition partition) {
        RoaringBitmap devices = query.hasDevices()
                ? Bitmaps.decodeBitmap(query.getDevices())
                : partition.findDevices().get();
        var reports = new DeviceReports(
                registry,
                observations,
                partition.isReplica(),
                query.getTimeMillis(),
                settings.presenceTimeout().toMillis());
        var answer = ObservationAnswer.newBuilder();
        switch (query.getKindCase()) {
            case SAMPLE_EVENT_ID ->
                answer.setEventAggregate(sampleEvent(getEvent(query.getSampleEventId(), query), devices, reports));
            case COUNT_EVENT_ID ->
                answer.setEventCounts(countEventDevices(getEvent(query.getCountEventId(), query), devices, reports));
            case COUNT_HEARD_SINCE_MILLIS ->
                answer.mergeFrom(sumHeardDevices(query.getCountHeardSinceMillis(), devices, reports));
            case FIND_PRESENCE_CHANGES -> {
                discardStoppedSamplers(query.getTimeMillis());
                answer.setPresenceChanges(presence.findChanges(query.getFindPresenceChanges(), devices, reports));
            }
            case FIND_CONFIRMED ->
                answer.setDevices(Bitmaps.encodeBitmap(Bitmaps.filterBitmap(devices, this::isConfirmed)));
            case FIND_IMPLAUSIBLE_POWER ->
                answer.setDevices(Bitmaps.encodeBitmap(findImplausiblePower(query.getFindImplausiblePower(), devices)));
            case GET_OBSERVATION -> answer.setObservation(getObservation(devices.first(), reports));
            case KIND_NOT_SET -> throw new IllegalArgumentException("query=" + query + " has no known kind");
        }
        return answer.build();
    }

    private EventAggregate sampleEvent(CellEvent event, RoaringBitmap devices, DeviceReports reports) {
        EventAggregate aggregate = samplersByEventId
                .computeIfAbsent(event.getEventId(), _ -> new PartitionSampler(state, overlaps, devices, settings))
                .sampleEvent(event, devices, reports);
        RoaringBitmap excluded = observations.findExcludedDevices();
        excluded.and(devices);
        excluded.and(event.assignedDevices());
        return excluded.isEmpty()
                ? aggregate
                : aggregate.toBuilder()
                        .setExcludedDevices(Bitmaps.encodeBitmap(excluded))
                        .build();
    }

    private ObservationAnswer sumHeardDevices(long sinceMillis, RoaringBitmap devices, DeviceReports reports) {
        int heardCount = 0;
        int reportingCount = 0;
        long powerWatts = 0;
        for (var iterator = devices.getIntIterator(); iterator.hasNext(); ) {
            int deviceIndex = iterator.next();
            if (observations.getLastHeardMillis(deviceIndex) >= sinceMillis && registry.isOwned(deviceIndex)) {
                heardCount++;
                long measurement = reports.getMeasurement(deviceIndex);
                if (measurement != PowerMeasurement.UNKNOWN) {
                    reportingCount++;
                    powerWatts += PowerMeasurement.getPowerWatts(measurement);
                }
            }
        }
        return ObservationAnswer.newBuilder()
                .setDeviceCount(heardCount)
                .setReportingCount(reportingCount)
                .setPowerWatts(powerWatts)
                .build();
    }

    private CellEvent getEvent(String eventId, ObservationQuery query) {
        return state.findEvent(eventId)
                .flatMap(event -> event.findAsOf(query.getLogIndex()))
                .orElseThrow(() -> new IllegalStateException(
                        "event_id=" + eventId + " is unknown at log_index=" + query.getLogIndex()));
    }

    /** The presence query calls this, because it is periodic. */
    private void discardStoppedSamplers(long nowMillis) {
        samplersByEventId
                .keySet()
                .removeIf(eventId -> state.findEvent(eventId)
                        .filter(event -> event.isRunning() || ReboundMeter.isRebounding(event, nowMillis, settings))
                        .isEmpty());
    }

    /** An uncovered device counts with what this node last heard of it, so it is never falsely confirmed. */
    private EventCounts countEventDevices(CellEvent event, RoaringBitmap devices, DeviceReports reports) {
        RoaringBitmap assigned = RoaringBitmap.and(event.assignedDevices(), devices);
        RoaringBitmap unconfirmedReleases = RoaringBitmap.or(event.changes().stream()
                .map(change -> Bitmaps.filterBitmap(
                        RoaringBitmap.and(change.releasedDevices(), devices),
                        deviceIndex -> observations.getConfirmedIndex(deviceIndex) < change.logIndex()))
                .iterator());
        unconfirmedReleases.andNot(assigned);
        // Observations are lost in a restart. The log has earlier confirmations, and the expiry of each lease.
        unconfirmedReleases.and(
                state.findEvent(event.getEventId()).orElseThrow().periods().findUnconfirmedDevices());
        int confirmedCount = 0;
        int curtailedCount =
                Bitmaps.filterBitmap(unconfirmedReleases, this::isCurtailed).getCardinality();
        // One pass, because both counts read the same cache line of each device.
        for (int deviceIndex : assigned.toArray()) {
            confirmedCount += isConfirmed(deviceIndex) ? 1 : 0;
            curtailedCount += isCurtailed(deviceIndex) ? 1 : 0;
        }
        return EventCounts.newBuilder()
                .setConfirmedCount(confirmedCount)
                .setCurtailedCount(curtailedCount)
                .setUnconfirmedReleaseCount(unconfirmedReleases.getCardinality())
                .setUncoveredCount(Bitmaps.filterBitmap(
                                RoaringBitmap.or(assigned, unconfirmedReleases),
                                deviceIndex -> !reports.isCovered(deviceIndex))
                        .getCardinality())
                .build();
    }

    private RoaringBitmap findImplausiblePower(ImplausiblePowerQuery query, RoaringBitmap devices) {
        return Bitmaps.filterBitmap(
                        devices,
                        deviceIndex -> deviceIndex >= query.getFirstDeviceIndex() && hasImplausiblePower(deviceIndex))
                .limit(query.getLimit());
    }

    private DeviceObservation getObservation(int deviceIndex, DeviceReports reports) {
        return DeviceObservation.newBuilder()
                .setIsCovered(reports.isCovered(deviceIndex))
                .setHeardMillis(observations.getLastHeardMillis(deviceIndex))
                .setConfirmedIndex(observations.getConfirmedIndex(deviceIndex))
                .setMeasurement(observations.getMeasurement(deviceIndex))
                .setExclusion(observations.getExclusion(deviceIndex))
                .build();
    }

    private boolean hasImplausiblePower(int deviceIndex) {
        long measurement = observations.getMeasurement(deviceIndex);
        return measurement != PowerMeasurement.UNKNOWN
                && registry.getMeteringKind(deviceIndex) != MeteringKind.NONE
                && !registry.getMeterRange(deviceIndex).isPlausible(PowerMeasurement.getPowerWatts(measurement))
                && registry.isOwned(deviceIndex);
    }

    private boolean isConfirmed(int deviceIndex) {
        return observations.getConfirmedIndex(deviceIndex) >= state.getShadows().getCommandIndex(deviceIndex);
    }

    private boolean isCurtailed(int deviceIndex) {
        long measurement = observations.getMeasurement(deviceIndex);
        return measurement != PowerMeasurement.UNKNOWN && PowerMeasurement.isCurtailed(measurement);
    }
}
