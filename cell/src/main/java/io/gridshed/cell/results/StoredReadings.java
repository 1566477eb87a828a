package io.gridshed.cell.results;

import io.gridshed.proto.results.TimeRange;
import io.gridshed.settlement.premises.PremisesSource;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.readings.ReadingsExpiredException;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.settlement.verification.Verifier;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The reading store as of one index, addressed by the interval offsets of one event. */
record StoredReadings(
        ReadingSource deviceSource, PremisesSource premises, long readingsIndex, VerificationParameters parameters) {
    /** Returns the source that has the readings of {@code participants}, by their indexes. */
    ReadingSource selectSource(List<Participant> participants) {
        if (parameters.resolveSource() == MeterSource.DEVICES) {
            return deviceSource;
        }
        Map<Integer, String> homeIds =
                participants.stream().collect(Collectors.toMap(Participant::deviceIndex, Participant::homeId));
        return premises.createHomeSource(parameters.intervalSeconds(), index -> homeIds.getOrDefault(index, ""));
    }

    /** Returns an upper bound on the index of the last entry that changed an input. */
    long findLastChangeIndex() {
        ReadingSource source = selectSource(List.of());
        return listInputRanges(parameters).stream()
                .mapToLong(range -> source.getLastChangeIndex(range.getStartMillis(), range.getEndMillis()))
                .max()
                .orElse(0);
    }

    /** Returns the times of all readings that a result with {@code parameters} can depend on, or that can replace one of its long rows. */
    static List<TimeRange> listInputRanges(VerificationParameters parameters) {
        return listInputRanges(parameters, parameters.countLeadIntervals());
    }

    private static List<TimeRange> listInputRanges(VerificationParameters parameters, int marginCount) {
        return new Verifier(parameters)
                .listInputRanges().stream()
                        .map(intervals -> convertRange(
                                parameters,
                                new IntervalRange(intervals.start() - marginCount, intervals.end() + marginCount)))
                        .toList();
    }

    /** @param selectedDevices see {@link ReadingQuery} */
    @Nullable
    ReadingBlock loadReadings(
            ReadingSource source,
            int firstDeviceIndex,
            int endDeviceIndex,
            @Nullable RoaringBitmap selectedDevices,
            IntervalRange intervals) {
        TimeRange range = convertRange(parameters, intervals);
        if (source.getLastChangeIndex(range.getStartMillis(), range.getEndMillis()) == 0) {
            return null;
        }
        return source.readBlock(createQuery(firstDeviceIndex, endDeviceIndex, selectedDevices, range));
    }

    /** Returns the devices' readings that end within {@code intervals}, with their applied indexes. Premises can have another grid. */
    @Nullable
    ReadingBlock loadStatuses(int firstDeviceIndex, int endDeviceIndex, IntervalRange intervals) {
        TimeRange range = convertRange(parameters, intervals);
        long gridMillis = deviceSource.getIntervalSeconds() * 1000L;
        TimeRange aligned = TimeRange.newBuilder()
                .setStartMillis(range.getStartMillis() / gridMillis * gridMillis)
                .setEndMillis(range.getEndMillis() / gridMillis * gridMillis)
                .build();
        if (aligned.getStartMillis() == aligned.getEndMillis()) {
            return null;
        }
        try {
            return deviceSource.readBlock(
                    createQuery(firstDeviceIndex, endDeviceIndex, /* selectedDevices= */ null, aligned)
                            .withAppliedIndexes());
        } catch (ReadingsExpiredException e) {
            if (parameters.resolveSource() == MeterSource.DEVICES) {
                throw e;
            }
            // A result on premises meters does not need the devices' readings.
            return null;
        }
    }

    /**
     * Restricts the parameters to the readings that retention has kept.
     *
     * @param settled the parameters of the event's newest version, whose inputs are pinned
     * @throws ReadingsExpiredException if the event day has expired, or if a baseline would have fewer days than that version's
     *     look-back provides
     */
    StoredReadings limitToRetained(@Nullable VerificationParameters settled) {
        if (isRetained()) {
            return this;
        }
        if (settled == null) {
            return limitLookBack();
        }
        // A changed holiday or event day must not replace a pinned baseline day by an expired one.
        StoredReadings limited = withParameters(parameters.withCalendar(
                        settled.holidays(),
                        Stream.concat(settled.eventDays().stream(), parameters.eventDays().stream())
                                .toList()))
                .limitLookBack();
        if (limited.parameters.lookBackDays() < parameters.lookBackDays()
                && !(parameters.resolveSettlementMethod().equals(settled.resolveSettlementMethod())
                        && limited.parameters.lookBackDays() >= settled.lookBackDays())
                && !new Verifier(limited.parameters).hasFullSelection()) {
            throw new ReadingsExpiredException(
                    "method=%s needs baseline days that retention has deleted: its readings reach back %d of look_back_days=%d. The settlement keeps method=%s"
                            .formatted(
                                    parameters.resolveSettlementMethod(),
                                    limited.parameters.lookBackDays(),
                                    parameters.lookBackDays(),
                                    settled.resolveSettlementMethod()));
        }
        return limited;
    }

    private StoredReadings limitLookBack() {
        StoredReadings limited = this;
        while (limited.parameters.lookBackDays() > 0 && !limited.isRetained()) {
            limited = withParameters(parameters.withLookBackDays(limited.parameters.lookBackDays() - 1));
        }
        limited.checkRetained();
        return limited;
    }

    private boolean isRetained() {
        try {
            checkRetained();
            return true;
        } catch (ReadingsExpiredException e) {
            return false;
        }
    }

    private void checkRetained() {
        listInputRanges(parameters, 0)
                .forEach(range ->
                        selectSource(List.of()).readBlock(createQuery(0, 0, /* selectedDevices= */ null, range)));
    }

    private StoredReadings withParameters(VerificationParameters newParameters) {
        return new StoredReadings(deviceSource, premises, readingsIndex, newParameters);
    }

    private ReadingQuery createQuery(
            int firstDeviceIndex, int endDeviceIndex, @Nullable RoaringBitmap selectedDevices, TimeRange range) {
        return new ReadingQuery(
                readingsIndex,
                firstDeviceIndex,
                endDeviceIndex,
                range.getStartMillis(),
                range.getEndMillis(),
                selectedDevices,
                /* includesAppliedIndexes= */ false,
                /* comparesCurtailedSeconds= */ parameters.resolveMethodVersion() < 3);
    }

    private static TimeRange convertRange(VerificationParameters parameters, IntervalRange intervals) {
        return TimeRange.newBuilder()
                .setStartMillis(
                        parameters.computeIntervalStart(intervals.start()).toEpochMilli())
                .setEndMillis(parameters.computeIntervalStart(intervals.end()).toEpochMilli())
                .build();
    }
}
