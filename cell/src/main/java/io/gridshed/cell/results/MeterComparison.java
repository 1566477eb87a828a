package io.gridshed.cell.results;

import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.readings.ReadingsExpiredException;
import io.gridshed.settlement.results.HomeParticipants;
import io.gridshed.settlement.results.ParticipantPages;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Marks the homes whose devices report more energy in the window than passed the revenue meter. Generation or storage would explain
 * that, so a home that has a battery or has exported is not marked. That mark changes no figure. Also marks the treated homes with a shared meter.
 */
record MeterComparison(HomeParticipants homes, StoredReadings readings, DeviceRegistry registry)
        implements ParticipantPages {
    private static final double RELATIVE_TOLERANCE = 0.1;
    private static final double TOLERANCE_WATTS = 100;
    private static final Duration EXPORT_LOOK_BACK = Duration.ofDays(3);
    private static final long MISSING = Long.MIN_VALUE;

    @Override
    public int countPages() {
        return homes.countPages();
    }

    @Override
    public List<Participant> listParticipants(int pageIndex, List<ResultRow> previousRows) {
        List<Participant> page = homes.listParticipants(pageIndex, previousRows);
        RoaringBitmap contradicted = findContradictedHomes(page, previousRows);
        Set<String> sharedHomeIds = readings.premises()
                .findSharedHomes(
                        page.stream()
                                .filter(Participant::treated)
                                .map(Participant::homeId)
                                .toList(),
                        readings.readingsIndex(),
                        readings.parameters().windowStart().toEpochMilli(),
                        readings.parameters().windowEnd().toEpochMilli());
        return page.stream()
                .map(home -> sharedHomeIds.contains(home.homeId())
                        ? home.withMetering(Participant.SHARED_METERING)
                        : contradicted.contains(home.deviceIndex())
                                ? home.withMetering(Participant.CONTRADICTED_METERING)
                                : home)
                .toList();
    }

    private RoaringBitmap findContradictedHomes(List<Participant> page, List<ResultRow> previousRows) {
        try {
            return compareMeters(page);
        } catch (ReadingsExpiredException e) {
            // The days in which an export is sought are no input of a row, so retention may delete them.
            return toIndexes(previousRows.stream()
                    .map(ResultRow::participant)
                    .filter(Participant::hasContradictedMeters)
                    .toList());
        }
    }

    private RoaringBitmap compareMeters(List<Participant> page) {
        VerificationParameters parameters = readings.parameters();
        double toleranceWh = TOLERANCE_WATTS * parameters.countWindowIntervals() * parameters.intervalSeconds() / 3600;
        var devices = new RoaringBitmap();
        page.forEach(home -> devices.add(homes.listDevices(home)));
        IntFunction<long[]> deviceWh = readEnergies(readings.deviceSource(), devices, Duration.ZERO);
        IntFunction<long[]> homeWh = readEnergies(readings.selectSource(page), toIndexes(page), Duration.ZERO);
        List<Participant> suspects = page.stream()
                .filter(home -> {
                    long[] premisesWh = homeWh.apply(home.deviceIndex());
                    int[] members = homes.listDevices(home);
                    long reportedWh = IntStream.of(members)
                            .mapToObj(deviceWh)
                            .flatMapToLong(LongStream::of)
                            .filter(value -> value != MISSING)
                            .sum();
                    return LongStream.of(premisesWh).allMatch(value -> value >= 0)
                            && IntStream.of(members)
                                    .noneMatch(index -> registry.getDeviceType(index) == DeviceType.BATTERY)
                            && reportedWh
                                    > (1 + RELATIVE_TOLERANCE)
                                                    * (double) LongStream.of(premisesWh)
                                                            .sum()
                                            + toleranceWh
                                            + premisesWh.length;
                })
                .toList();
        IntFunction<long[]> recentWh =
                readEnergies(readings.selectSource(suspects), toIndexes(suspects), EXPORT_LOOK_BACK);
        return toIndexes(suspects.stream()
                .filter(home -> LongStream.of(recentWh.apply(home.deviceIndex()))
                        .noneMatch(value -> value < 0 && value != MISSING))
                .toList());
    }

    /** Returns the values of the source's intervals that lie between {@code lookBack} before the window and its end. */
    private IntFunction<long[]> readEnergies(ReadingSource source, RoaringBitmap indexes, Duration lookBack) {
        long intervalMillis = source.getIntervalSeconds() * 1000L;
        long firstInterval =
                Math.ceilDiv(readings.parameters().windowStart().minus(lookBack).toEpochMilli(), intervalMillis);
        long endInterval = readings.parameters().windowEnd().toEpochMilli() / intervalMillis;
        if (indexes.isEmpty() || endInterval <= firstInterval) {
            return _ -> new long[0];
        }
        ReadingBlock block = source.readBlock(new ReadingQuery(
                readings.readingsIndex(),
                indexes.first(),
                indexes.last() + 1,
                firstInterval * intervalMillis,
                endInterval * intervalMillis,
                indexes));
        int[] offsets = IntStream.range(0, block.getIntervalCount()).toArray();
        return index -> {
            var values = new long[offsets.length];
            block.gatherUsableEnergy(index, offsets, values, MISSING);
            return values;
        };
    }

    private static RoaringBitmap toIndexes(List<Participant> participants) {
        return RoaringBitmap.bitmapOf(
                participants.stream().mapToInt(Participant::deviceIndex).toArray());
    }
}
