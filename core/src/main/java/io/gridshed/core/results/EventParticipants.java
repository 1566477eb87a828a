package io.gridshed.core.results;

import static io.gridshed.core.verification.Verifier.PAGE_SIZE;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.dispatch.Strata;
import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.verification.BaselineMethod;
import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.ResultRow;
import io.gridshed.core.verification.VerificationParameters;
import io.gridshed.protocol.message.DeviceType;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Derives the two arms of an event from the control log, one page at a time. Thread-safe. */
public final class EventParticipants {
    /** The stratum of a selected device that was not a candidate of the first round. It has no controls. */
    private static final int NO_STRATUM = -1;

    private record Command(RoaringBitmap devices, String description) {}

    private final DeviceRegistry registry;
    private final Strata strata;
    private final RoaringBitmap treated;
    private final RoaringBitmap participants;
    private final List<Command> commands = new ArrayList<>();
    private final IntervalOwnership ownership;

    /** All events must be as of the same control index. */
    public EventParticipants(
            RegionEvent event,
            List<RegionEvent> otherEvents,
            DeviceRegistry registry,
            VerificationParameters parameters) {
        this.registry = registry;
        strata = Strata.fromDesign(event.design());
        treated = event.selectedDevices();
        participants = parameters.method() == BaselineMethod.CONTROL_GROUP
                ? RoaringBitmap.or(treated, strata.getCandidates())
                : treated;
        ownership = new IntervalOwnership(event, otherEvents, parameters);
        for (AssignmentChange change : event.changes()) {
            String position = "@" + Instant.ofEpochMilli(change.timeMillis()) + "#" + change.logIndex();
            String cause = AssignmentChange.formatCause(change.cause());
            commands.add(new Command(change.addedDevices(), "curtail" + position));
            commands.add(new Command(change.releasedDevices(), "release:" + cause + position));
        }
        commands.removeIf(command -> command.devices.isEmpty());
    }

    public int countPages() {
        return participants.isEmpty() ? 0 : participants.last() / PAGE_SIZE + 1;
    }

    /**
     * Returns the participants of a page.
     *
     * @param previousRows the same page of the preceding version. A device keeps the home and feeder that it had
     *     there, so that a later change of the registry does not move a payment.
     */
    public List<Participant> listParticipants(int pageIndex, List<ResultRow> previousRows) {
        int firstIndex = pageIndex * PAGE_SIZE;
        int[] stratumIndexes = new int[PAGE_SIZE];
        Arrays.fill(stratumIndexes, NO_STRATUM);
        for (int stratum = 0; stratum < strata.getStratumCount(); stratum++) {
            int stratumIndex = stratum;
            forEachInPage(strata.getMembers(stratum), firstIndex, slot -> stratumIndexes[slot] = stratumIndex);
        }
        String[] histories = new String[PAGE_SIZE];
        Arrays.fill(histories, "");
        for (Command command : commands) {
            forEachInPage(
                    command.devices,
                    firstIndex,
                    slot -> histories[slot] = histories[slot].isEmpty()
                            ? command.description
                            : histories[slot] + " " + command.description);
        }
        @Nullable Participant[] previous = new Participant[PAGE_SIZE];
        previousRows.forEach(row -> previous[row.participant().deviceIndex() - firstIndex] = row.participant());

        List<Participant> page = new ArrayList<>();
        forEachInPage(
                participants,
                firstIndex,
                slot -> page.add(
                        createParticipant(firstIndex + slot, stratumIndexes[slot], histories[slot], previous[slot])));
        return page;
    }

    private Participant createParticipant(
            int deviceIndex, int stratum, String history, @Nullable Participant previous) {
        DeviceType type = stratum == NO_STRATUM ? registry.getDeviceType(deviceIndex) : strata.getDeviceType(stratum);
        return new Participant(
                registry.getDeviceId(deviceIndex),
                deviceIndex,
                previous == null ? registry.getHomeId(deviceIndex) : previous.homeId(),
                previous == null ? registry.getFeeder(deviceIndex) : previous.feeder(),
                type.getExternalName(),
                stratum,
                treated.contains(deviceIndex),
                history,
                ownership.findExcludedIntervals(deviceIndex));
    }

    /** Passes each member's position in the page that starts at {@code firstIndex} to {@code action}. */
    private static void forEachInPage(RoaringBitmap devices, int firstIndex, IntConsumer action) {
        PeekableIntIterator iterator = devices.getIntIterator();
        iterator.advanceIfNeeded(firstIndex);
        while (iterator.hasNext() && iterator.peekNext() < firstIndex + PAGE_SIZE) {
            action.accept(iterator.next() - firstIndex);
        }
    }
}
