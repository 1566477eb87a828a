package io.gridshed.simulator.check;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.history.RunCells;
import io.gridshed.simulator.history.RunRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The small parts of a history, which are read whole before the large ones stream past the checkers, and the devices of one partition. */
final class RunFacts {
    static final long NEVER = Long.MAX_VALUE;
    static final long MICROS_PER_SECOND = 1_000_000;

    /** How far region time may be from the reference clock. */
    static final long SERVER_SKEW_MICROS = MICROS_PER_SECOND;

    /** How much later than a node's send a datagram may reach the simulator. */
    static final long TRANSIT_MICROS = MICROS_PER_SECOND;

    /** The time in which a reachable device must apply a release. It exceeds two default keepalive intervals. */
    static final long RELEASE_TIMEOUT_MICROS = 60 * MICROS_PER_SECOND;

    final HistorySource source;
    final long endMicros;
    final int intervalSeconds;

    /** The names of the promises that the run must put to the test. */
    final List<String> claimedPromises;

    /** All attempts, in the order in which they were sent. Here and in the checkers, a region means a cell. */
    final List<OperatorRecord> attempts;

    final ImmutableListMultimap<String, OperatorRecord> attemptsByRequestId;
    final List<ResultRecord> manifests;
    final RunCells cells;
    final DeviceFacts devices;
    final DeviceStates deviceStates;
    final FaultTimeline faults;
    final VendorQueues vendorQueues;
    final Map<String, EventFacts> events;

    /** Shares all of {@code run} but its devices. */
    RunFacts(RunFacts run, HistorySource partition) {
        source = partition;
        endMicros = run.endMicros;
        intervalSeconds = run.intervalSeconds;
        claimedPromises = run.claimedPromises;
        attempts = run.attempts;
        attemptsByRequestId = run.attemptsByRequestId;
        manifests = run.manifests;
        faults = run.faults;
        events = run.events;
        cells = run.cells;
        devices = new DeviceFacts(partition, attemptsByRequestId, cells);
        deviceStates = new DeviceStates(devices.getCount());
        vendorQueues = new VendorQueues(this);
    }

    /** Has no device. */
    RunFacts(HistorySource source) {
        events = new HashMap<>();
        this.source = source;
        RunRecord run = source.readRun();
        endMicros = run.startMicros() + Math.round(run.durationSeconds() * MICROS_PER_SECOND);
        intervalSeconds = run.intervalSeconds();
        claimedPromises = run.promises();
        cells = run.getCells();
        attempts = RunCells.readAttempts(source).stream()
                .sorted(comparingLong(OperatorRecord::sentMicros))
                .toList();
        attemptsByRequestId = Multimaps.index(attempts, OperatorRecord::requestId);
        manifests = source.readRecords(HistoryFile.RESULTS);
        devices = new DeviceFacts();
        deviceStates = new DeviceStates(devices.getCount());
        vendorQueues = new VendorQueues(this);
        faults = new FaultTimeline(run.nodes(), source.readRecords(HistoryFile.SERVER_FAULTS));
        for (OperatorRecord attempt : attempts) {
            String eventId = attempt.eventId();
            if (eventId != null) {
                events.computeIfAbsent(eventId, EventFacts::new)
                        .addAttempt(attempt, attemptsByRequestId.get(attempt.requestId()));
            }
        }
    }

    @Nullable
    EventFacts findEvent(String eventId) {
        return events.get(eventId);
    }

    /** Returns when the first attempt of {@code attempt}'s request was sent: the earliest time of its effect. */
    long getFirstSentMicros(OperatorRecord attempt) {
        return attemptsByRequestId.get(attempt.requestId()).getFirst().sentMicros();
    }

    /**
     * Returns the regions on which the release of the device's curtailment may depend. After a reboot the device starts from
     * its bootstrap nodes, which may be those of any former region.
     */
    List<String> findReleasingRegions(int device, long nowMicros) {
        long appliedMicros = deviceStates.curtailmentAppliedMicros[device];
        return appliedMicros == 0 ? devices.getRegions(device) : devices.findOwners(device, appliedMicros, nowMicros);
    }

    /**
     * Returns when the device, as its rows so far show it, must have applied a release that was acknowledged at {@code
     * acknowledgedMicros}, or {@link #NEVER}.
     */
    long findReleaseDeadline(List<String> regions, int device, long acknowledgedMicros) {
        return faults.findEndOfService(
                regions,
                devices.getAttributes(device).getConnectorName(),
                Math.max(acknowledgedMicros, deviceStates.onlineSinceMicros[device]),
                RELEASE_TIMEOUT_MICROS);
    }

    /** Returns whether the history ends before the deadline of a release, although the device was reachable until then. */
    boolean isContactCutShort(int device, long acknowledgedMicros) {
        return acknowledgedMicros <= endMicros
                && acknowledgedMicros > endMicros - RELEASE_TIMEOUT_MICROS
                && deviceStates.onlineSinceMicros[device] <= acknowledgedMicros
                && devices.getRegions(device).stream()
                        .allMatch(region -> faults.canServe(region, acknowledgedMicros, endMicros));
    }

    static boolean isCommitted(OperatorRecord attempt) {
        return attempt.outcome() == OperatorRecord.Outcome.ACKNOWLEDGED
                || attempt.outcome() == OperatorRecord.Outcome.PENDING;
    }

    /**
     * Returns whether {@code pending} is an amend that was in effect nowhere, and {@code refusal} names the regions in which
     * its event ended first. That is the only committed request that may later be refused.
     */
    static boolean isOvertakenAmend(OperatorRecord pending, OperatorRecord refusal) {
        return pending.action().equals(OperatorRecord.AMEND_EVENT)
                && pending.outcome() == OperatorRecord.Outcome.PENDING
                && pending.effectiveRegions().isEmpty()
                && !refusal.refusedRegions().isEmpty()
                && pending.sentMicros() < refusal.receivedMicros();
    }

    /** A pending response is an acknowledgement for the regions that it names as effective. */
    static boolean isEffectiveIn(OperatorRecord attempt, String region) {
        return isCommitted(attempt) && attempt.effectiveRegions().contains(region);
    }
}
