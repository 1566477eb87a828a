package io.gridshed.cellstate;

import com.google.common.collect.ImmutableList;
import io.gridshed.cellstate.selection.CandidateTable;
import io.gridshed.cellstate.selection.RoundBasis;
import io.gridshed.proto.cell.EarlierResults;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LogGap;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.format.ClusterVersion;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * The committed control state of a region, as far as this node has applied it.
 *
 * <p>Any thread may read, without locks. The registry and shadow table are live views that stay valid when a snapshot
 * is restored. A read that must observe every acknowledged change needs a read barrier first.
 */
public interface CellState {
    DeviceRegistry getRegistry();

    /** Returns a new bitmap of those {@code devices} whose group is suspended or, in version 6, may reach a restricted device of another connector. */
    RoaringBitmap findAmbiguityExclusions(String eventId, RoaringBitmap devices);

    ShadowTable getShadows();

    /** Returns the control log's {@link ClusterVersion}. */
    int getClusterVersion();

    /** If true, every node and connector supports version 7. If false, only what release 0.3.0 understands may be logged or sent. */
    boolean isAtLeastVersion7();

    /** Returns the log index of the last entry that is fully applied. Read barriers do not advance it. */
    long getAppliedIndex();

    /** Returns the highest region time in the applied log. */
    long getLoggedTimeMillis();

    /** Returns the ownership epoch, or 0 if the center has assigned none. */
    long getEpoch();

    /** Returns whether rounds are accepted: the region has an epoch and is not being rebuilt. */
    boolean isDispatchEnabled();

    /** Returns the send window of a read barrier that has just completed. */
    Duration getSendWindow();

    /** Returns the unsealed events, oldest first. They include every event with an open period. */
    ImmutableList<CellEvent> getEvents();

    /** Also finds a sealed event. */
    Optional<CellEvent> findEvent(String eventId);

    EventHistory getEventHistory();

    /** Returns a new bitmap of the devices whose confirmation of their present command would change an event's periods. */
    RoaringBitmap findUnconfirmedDevices();

    /** Returns whether a superseded period has ended by {@code timeMillis}, so that no confirmation of it need be awaited. */
    boolean hasExpiredPeriods(long timeMillis);

    /** Returns a new bitmap of the devices in {@code scope}, owned or not, without {@code excluded}. */
    RoaringBitmap findDevicesInScope(EventScope scope, RoaringBitmap excluded);

    /**
     * Returns a new bitmap of the {@code candidates} that a round of {@code spec} could hold at {@code timeMillis}: owned,
     * in scope, not exempt or opted out, within their program's limits, and not assigned to an event from which it cannot
     * take them. The event's own assigned devices are included.
     */
    RoaringBitmap filterEligibleDevices(EventSpec spec, RoaringBitmap candidates, long timeMillis);

    /** Returns {@link #filterEligibleDevices} of the event's whole scope. */
    default RoaringBitmap findEligibleDevices(EventSpec spec, long timeMillis) {
        return filterEligibleDevices(spec, findDevicesInScope(spec.getScope(), new RoaringBitmap()), timeMillis);
    }

    /**
     * Returns a new bitmap of the {@code candidates} that another event curtails between {@code timeMillis} and
     * {@code beginMillis}. A round of {@code eventId} can take them only from {@code beginMillis} on.
     */
    RoaringBitmap findBusyDevices(String eventId, RoaringBitmap candidates, long timeMillis, long beginMillis);

    /** Returns the event's selected devices that have a duration limit, by the time at which they reach it. */
    SortedMap<Long, RoaringBitmap> getLimitCohorts(String eventId);

    /** Returns {@code compact} with every set listed, and keeps that for the round's application. */
    RoundEntry expandRound(RoundBasis basis, RoundEntry compact);

    /** Returns the newest version of the table. */
    CandidateTable getCandidateTable();

    /** Returns how many devices of the table would change if their block were reindexed at {@code timeMillis}. */
    CandidateTable.Staleness compareCandidateBlock(int blockIndex, long timeMillis);

    /** Returns the program with this name, or one without limits if none is defined. */
    Program getProgram(String name);

    /** Returns whether the resident has opted out at the device. */
    boolean isOptedOutLocally(int deviceIndex);

    /** Returns the rebound limits in watts, by feeder. */
    SortedMap<String, Long> getFeederLimits();

    /** Returns the stored series of this name, which is empty if there is none. */
    TimeSeries getTimeSeries(String name);

    /** Returns the event's newest regional result version that the center listed at the last rebuild, or 0. */
    int getListedResultVersion(String eventId);

    /** Returns the default instance in a region's first cell. */
    EarlierResults getEarlierResults();

    List<LogGap> getLogGaps();

    void addListener(CellListener listener);
}
