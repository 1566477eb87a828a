package io.gridshed.dispatch.observation;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.proto.observation.DeviceObservation;
import io.gridshed.proto.observation.EventAggregate;
import io.gridshed.proto.observation.EventCounts;
import io.gridshed.proto.observation.ImplausiblePowerQuery;
import io.gridshed.proto.observation.ObservationAnswer;
import io.gridshed.proto.observation.ObservationQuery;
import io.gridshed.proto.observation.PresenceChanges;
import io.gridshed.proto.observation.PresenceQuery;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/**
 * What all nodes of a cell have observed. Each method runs one query and combines its answers, so it may block for a round
 * trip, or for a timeout after a failure. Thread-safe.
 *
 * @param local this node's own observations, of which only the meter survey concerns the whole region
 */
public record CellObservations(CellState state, DeviceObservations local, QueryExecutor executor) {
    /** Returns the aggregates of all partitions for a round of {@code event}, which must have selected a device. */
    public List<EventAggregate> sampleEvent(CellEvent event, long nowMillis) {
        return runQuery(
                createQuery(event, nowMillis).setSampleEventId(event.getEventId()),
                ObservationAnswer::getEventAggregate);
    }

    public EventCounts countEventDevices(CellEvent event, long nowMillis) {
        var total = EventCounts.newBuilder();
        if (!event.selectedDevices().isEmpty()) {
            for (EventCounts counts : runQuery(
                    createQuery(event, nowMillis).setCountEventId(event.getEventId()),
                    ObservationAnswer::getEventCounts)) {
                total.setConfirmedCount(total.getConfirmedCount() + counts.getConfirmedCount())
                        .setCurtailedCount(total.getCurtailedCount() + counts.getCurtailedCount())
                        .setUnconfirmedReleaseCount(
                                total.getUnconfirmedReleaseCount() + counts.getUnconfirmedReleaseCount())
                        .setUncoveredCount(total.getUncoveredCount() + counts.getUncoveredCount());
            }
        }
        return total.build();
    }

    /** Returns the number of owned devices that were heard at or after {@code sinceMillis}. */
    public int countHeardDevices(long sinceMillis) {
        return sumHeardDevices(sinceMillis, sinceMillis).getDeviceCount();
    }

    /** Like {@link #countHeardDevices(long)}, among {@code devices}. */
    public int countHeardDevices(RoaringBitmap devices, long sinceMillis) {
        ObservationQuery.Builder query = ObservationQuery.newBuilder()
                .setTimeMillis(sinceMillis)
                .setDevices(Bitmaps.encodeBitmap(devices))
                .setCountHeardSinceMillis(sinceMillis);
        return runQuery(query, ObservationAnswer::getDeviceCount).stream()
                .mapToInt(Integer::intValue)
                .sum();
    }

    /** Returns the number for all devices, and the power of those devices at {@code nowMillis}. */
    public ObservationAnswer sumHeardDevices(long sinceMillis, long nowMillis) {
        var total = ObservationAnswer.newBuilder();
        for (ObservationAnswer answer : runQuery(
                ObservationQuery.newBuilder().setTimeMillis(nowMillis).setCountHeardSinceMillis(sinceMillis),
                Function.identity())) {
            total.setDeviceCount(total.getDeviceCount() + answer.getDeviceCount())
                    .setReportingCount(total.getReportingCount() + answer.getReportingCount())
                    .setPowerWatts(total.getPowerWatts() + answer.getPowerWatts());
        }
        return total.build();
    }

    /** Returns how each partition differs from the presence that this node has applied, or from a later one. */
    public List<PresenceChanges> findPresenceChanges(PresenceQuery query, long nowMillis) {
        return runQuery(
                ObservationQuery.newBuilder()
                        .setLogIndex(state.getAppliedIndex())
                        .setTimeMillis(nowMillis)
                        .setFindPresenceChanges(query),
                ObservationAnswer::getPresenceChanges);
    }

    /** Returns those of {@code devices} that are known to have confirmed their present command, or a later one. */
    public RoaringBitmap filterConfirmedDevices(RoaringBitmap devices) {
        return devices.isEmpty()
                ? new RoaringBitmap()
                : findDevices(ObservationQuery.newBuilder()
                        .setLogIndex(state.getAppliedIndex())
                        .setDevices(Bitmaps.encodeBitmap(devices))
                        .setFindConfirmed(true));
    }

    /** Returns at least the first {@code limit} owned devices from {@code firstDeviceIndex} whose power is impossible. */
    public RoaringBitmap findImplausiblePower(int firstDeviceIndex, int limit) {
        return findDevices(ObservationQuery.newBuilder()
                .setFindImplausiblePower(ImplausiblePowerQuery.newBuilder()
                        .setFirstDeviceIndex(firstDeviceIndex)
                        .setLimit(limit)));
    }

    public DeviceObservation getObservation(int deviceIndex, long nowMillis) {
        return Iterables.getOnlyElement(runQuery(
                ObservationQuery.newBuilder()
                        .setTimeMillis(nowMillis)
                        .setDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(deviceIndex)))
                        .setGetObservation(true),
                ObservationAnswer::getObservation));
    }

    /** Names the event's last entry, which the other nodes are more likely to have applied than the log's last. */
    private static ObservationQuery.Builder createQuery(CellEvent event, long nowMillis) {
        return ObservationQuery.newBuilder()
                .setTimeMillis(nowMillis)
                .setLogIndex(Longs.max(
                        event.revisions().getLast().logIndex(),
                        event.changes().getLast().logIndex(),
                        event.rounds().getLast().change().logIndex()));
    }

    private RoaringBitmap findDevices(ObservationQuery.Builder query) {
        return RoaringBitmap.or(runQuery(query, answer -> Bitmaps.decodeBitmap(answer.getDevices()))
                .iterator());
    }

    private <T> List<T> runQuery(ObservationQuery.Builder query, Function<ObservationAnswer, T> getResult) {
        return executor.executeQuery(query.build()).stream().map(getResult).toList();
    }
}
