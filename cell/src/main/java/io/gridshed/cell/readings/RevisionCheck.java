package io.gridshed.cell.readings;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.gridshed.proto.premises.SeriesChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.premises.PartRevision;
import io.gridshed.settlement.premises.RegisterValues;
import io.gridshed.settlement.premises.RevisionOrder;
import io.gridshed.settlement.premises.SeriesValues.Effect;
import io.gridshed.settlement.readings.ReadingGrid;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the readings of an imported chunk that their {@link RevisionOrder} excludes from the store. */
final class RevisionCheck implements PremisesComparison.TimeCheck {
    private final NavigableMap<Long, String> causesByStartMillis = new TreeMap<>();
    private final Set<Long> supersededStarts = new HashSet<>();
    private boolean hasNewerPart;

    /** @param register before the chunk is added */
    RevisionCheck(SeriesChunk chunk, RegisterValues register, ReadingGrid grid) {
        var partsByStartMillis = Multimaps.index(chunk.getPartRevisionsList(), PartRevision::getIntervalStartMillis);
        Channel channel = Channel.fromSeriesCode(chunk.getSeriesCode());
        ReadingCursor cursor = new ReadingCursor()
                .openChunk(chunk.getChunk().toByteArray(), 0, chunk.getChunk().size());
        while (cursor.advanceReading()) {
            long startMillis = cursor.getIntervalStartMillis();
            var value = new RevisionOrder.Value(
                    grid.getInterval(startMillis),
                    cursor.getEnergyWattHours(),
                    (int) cursor.getIndex(),
                    cursor.getEpoch(),
                    Lists.transform(partsByStartMillis.get(startMillis), PartRevision::decodeChunk));
            switch (RevisionOrder.compareValue(register, channel, value, grid.getIntervalSeconds())) {
                case BY_RANK -> {}
                case EQUAL_WITH_NEWER_PART -> hasNewerPart = true;
                case SUPERSEDED -> {
                    causesByStartMillis.put(startMillis, "has an older part");
                    supersededStarts.add(startMillis);
                }
                case CONFLICTING_PARTS ->
                    causesByStartMillis.put(
                            startMillis,
                            "is stored as a sum, and its parts have both newer and older or equal revisions in this file. Send the newest value of each part to 'readings correct'");
                case UNKNOWN_PARTS ->
                    causesByStartMillis.put(
                            startMillis,
                            "has another value that an earlier release stored without the revisions of its parts. If a part in this file is newer, send the newest value of each part to 'readings correct'");
                case DIFFERENT_KINDS ->
                    causesByStartMillis.put(
                            startMillis,
                            "already has another value, and only one of their revisions is a time stamp, so the newer is unknown");
            }
        }
    }

    /** Returns whether the chunk must be stored even if none of its values counts. */
    boolean hasNewerPart() {
        return hasNewerPart;
    }

    @Override
    public @Nullable String findRejection(long startMillis, long endMillis) {
        Map.Entry<Long, String> cause = causesByStartMillis.ceilingEntry(startMillis);
        return cause != null && cause.getKey() < endMillis ? cause.getValue() : null;
    }

    @Override
    public Effect findEffect(long startMillis) {
        return supersededStarts.contains(startMillis) ? Effect.REPEATED : Effect.CONFLICTED;
    }
}
