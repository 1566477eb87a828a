package io.gridshed.cellstate;

import io.gridshed.cellstate.selection.CandidateTable;
import io.gridshed.cellstate.selection.EventDesigns;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RosterEntry;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.registry.format.Bitmaps;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Appends to each event's roster the candidates that the event could curtail. Only a round or a start begins a curtailment, so those
 * are the times that count. No command depends on a roster. For the apply thread only.
 */
final class RosterWriter {
    /** What an event's stored entries add up to. */
    private static final class Summary {
        private final RoaringBitmap eligibleDevices = new RoaringBitmap();
        private int entryCount;
        private long lastCheckMillis = Long.MIN_VALUE;

        void addEntry(RosterEntry entry) {
            entryCount++;
            eligibleDevices.or(Bitmaps.decodeBitmap(entry.getEligibleDevices()));
            eligibleDevices.andNot(Bitmaps.decodeBitmap(entry.getChangedDevices()));
            if (entry.getChangedDevices().isEmpty()) {
                lastCheckMillis = entry.getTimeMillis();
            }
        }
    }

    private final CellData data;

    /** A cache of the store, for unfinished events. */
    private final Map<String, Summary> summariesByEventId = new HashMap<>();

    private final Set<EventChunk> startedChunks = Collections.newSetFromMap(new WeakHashMap<>());
    private final RoaringBitmap changedDevices = new RoaringBitmap();

    RosterWriter(CellData data) {
        this.data = data;
    }

    /** Call it before each entry. The state before the first entry after an event's start is the state at that start. */
    void recordStarts(EntryContext context) {
        if (data.version.isVersion5()) {
            return;
        }
        for (EventChunk chunk : data.events.getHistory().getUnsealedChunks()) {
            if (!startedChunks.contains(chunk) && recordStarts(chunk, context)) {
                startedChunks.add(chunk);
            }
        }
        if (summariesByEventId.size() > data.events.getUnfinishedEvents().size()) {
            summariesByEventId
                    .keySet()
                    .retainAll(data.events.getUnfinishedEvents().stream()
                            .map(tracked -> tracked.event().getEventId())
                            .collect(Collectors.toSet()));
        }
    }

    /** Returns whether each running event's start has been recorded, after which only a change of the event can call for another entry. */
    private boolean recordStarts(EventChunk chunk, EntryContext context) {
        boolean areAllRecorded = true;
        for (CellEvent event : chunk.getEvents()) {
            if (event.isRunning() && event.getRoundNumber() > 0) {
                if (isStartUnrecorded(event, context)) {
                    recordEligibleDevices(event, new RoaringBitmap(), context);
                }
                areAllRecorded &=
                        event.getSpec().getStartMillis() <= context.timeMillis() && !isStartUnrecorded(event, context);
            }
        }
        return areAllRecorded;
    }

    /** Call it with the event that {@code round} has produced. */
    void recordRound(CellEvent event, RoundEntry round, EntryContext context) {
        if (!data.version.isVersion5()) {
            recordEligibleDevices(
                    event,
                    EventDesigns.findCandidates(round.hasDesign() ? round.getDesign() : round.getLateDesign()),
                    context);
        }
    }

    /** @param surveyedDevices the candidates that the present entry has added. They report, also if the candidate table lags. */
    private void recordEligibleDevices(CellEvent event, RoaringBitmap surveyedDevices, EntryContext context) {
        EventSpec spec = event.getSpec();
        boolean hasStarted = context.timeMillis() >= spec.getStartMillis();
        if (!hasStarted && !isPrecooling(event, context)) {
            return;
        }
        RoaringBitmap eligible = EventDesigns.findCandidates(event.design());
        eligible.andNot(getSummary(event).eligibleDevices);
        if (!hasStarted) {
            eligible = Precooling.filterDevices(data, spec, eligible);
        }
        CandidateTable table = data.candidates.getTable();
        if (table.logIndex() > 0) {
            eligible.and(RoaringBitmap.or(table.presence().reportingDevices(), surveyedDevices));
        }
        eligible.andNot(Eligibility.findRestrictedDevices(data, event.getEventId(), eligible));
        eligible.andNot(ScopeFilter.findDevicesOutside(spec.getScope(), data.devices, eligible));
        if (!eligible.isEmpty() || isStartUnrecorded(event, context)) {
            appendEntry(event, RosterEntry.newBuilder().setEligibleDevices(Bitmaps.encodeBitmap(eligible)), context);
        }
    }

    /** Notes that the present entry changes the device's home or program, with which it is not yet in any roster. */
    void markChangedDevice(int deviceIndex) {
        changedDevices.add(deviceIndex);
    }

    /** Call it after each entry. */
    void recordChangedDevices(EntryContext context) {
        if (changedDevices.isEmpty()) {
            return;
        }
        for (TrackedEvent tracked : data.events.getUnfinishedEvents()) {
            RoaringBitmap changed = RoaringBitmap.and(changedDevices, getSummary(tracked.event()).eligibleDevices);
            if (!changed.isEmpty()) {
                appendEntry(
                        tracked.event(),
                        RosterEntry.newBuilder().setChangedDevices(Bitmaps.encodeBitmap(changed)),
                        context);
            }
        }
        changedDevices.clear();
    }

    /** Gives each open event that began under format version 5 the participants that it had there: all its candidates. */
    void migrateOpenEvents(EntryContext context) {
        for (TrackedEvent tracked : data.events.getUnfinishedEvents()) {
            CellEvent event = tracked.event();
            if (event.isOpen()
                    && !event.selectedDevices().isEmpty()
                    && new CommandTimes(event).getStartMillis() <= context.timeMillis()) {
                appendEntry(
                        event,
                        RosterEntry.newBuilder()
                                .setIsMigrated(true)
                                .setEligibleDevices(Bitmaps.encodeBitmap(RoaringBitmap.or(
                                        event.selectedDevices(), EventDesigns.findCandidates(event.design())))),
                        context);
            }
        }
    }

    /** The start of pre-cooling counts too. An event without entries reads as one of format version 5, with every candidate. */
    private boolean isStartUnrecorded(CellEvent event, EntryContext context) {
        long startMillis = event.getSpec().getStartMillis();
        if (startMillis > context.timeMillis() && isPrecooling(event, context)) {
            startMillis = Precooling.getFirstStartMillis(event);
        }
        return startMillis <= context.timeMillis() && getSummary(event).lastCheckMillis < startMillis;
    }

    private static boolean isPrecooling(CellEvent event, EntryContext context) {
        long durationMillis = Precooling.getDurationMillis(event.getSpec());
        return durationMillis > 0 && context.timeMillis() >= CommandTimes.getPlannedBeginMillis(event) - durationMillis;
    }

    private void appendEntry(CellEvent event, RosterEntry.Builder content, EntryContext context) {
        RosterEntry entry = content.setLogIndex(context.logIndex())
                .setTimeMillis(context.timeMillis())
                .build();
        Summary summary = getSummary(event);
        data.devices.getRosterEntries().appendEntry(event.getEventId(), summary.entryCount, entry);
        summary.addEntry(entry);
    }

    private Summary getSummary(CellEvent event) {
        return summariesByEventId.computeIfAbsent(event.getEventId(), eventId -> {
            var summary = new Summary();
            data.devices.getRosterEntries().listEntries(eventId).forEach(summary::addEntry);
            return summary;
        });
    }
}
