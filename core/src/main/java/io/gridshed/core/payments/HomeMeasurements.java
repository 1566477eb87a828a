package io.gridshed.core.payments;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.gridshed.core.center.PaymentLedger;
import io.gridshed.core.payments.proto.LedgerLine;
import io.gridshed.core.payments.proto.LineList;
import io.gridshed.core.payments.proto.Participation;
import io.gridshed.core.payments.proto.Rate;
import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.ResultRow;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** Sums the result rows of one event by home and program. It keeps them serialized, at about 30 bytes each. Not thread-safe. */
public final class HomeMeasurements {
    /** Marks a premises row. No program has this name. */
    private static final String PREMISES_PROGRAM = "";

    private final Map<String, Rate> ratesByProgram;
    private final Set<String> sharedHomeIds = new HashSet<>();
    private final Map<Integer, ByteArrayOutputStream> rowsByBucket = new HashMap<>();

    public HomeMeasurements(List<Rate> rates) {
        ratesByProgram = Maps.uniqueIndex(rates, Rate::getProgram);
    }

    /** A device without a home counts as a home of its own. */
    public static String resolveHomeId(String homeId, String deviceId) {
        return homeId.isEmpty() ? "device:" + deviceId : homeId;
    }

    /** Ignores the device if {@code program} has no rate. */
    public void addParticipant(Participant device, String program, long deviceShedWh) {
        if (ratesByProgram.containsKey(program)) {
            addRow(LedgerLine.newBuilder()
                    .setHomeId(resolveHomeId(device.homeId(), device.deviceId()))
                    .setProgram(program)
                    .setParticipation(
                            device.treated()
                                    ? Participation.PARTICIPATION_TREATED
                                    : Participation.PARTICIPATION_CONTROL)
                    .setMeasuredWh(deviceShedWh));
        }
    }

    /** A home whose revenue meter is shared between regions is paid from its device rows instead. */
    public void addPremisesRow(ResultRow row) {
        if (row.participant().hasSharedMeter()) {
            sharedHomeIds.add(row.participant().homeId());
        }
        addRow(LedgerLine.newBuilder()
                .setHomeId(row.participant().homeId())
                .setProgram(PREMISES_PROGRAM)
                .setMeasuredWh(row.shedWh()));
    }

    Rate getRate(String program) {
        return requireNonNull(ratesByProgram.get(program));
    }

    RoaringBitmap getBuckets() {
        return RoaringBitmap.bitmapOfUnordered(Ints.toArray(rowsByBucket.keySet()));
    }

    /** Returns one line for each home and program, in that order, with its participation and {@code measured_wh}. */
    List<LedgerLine> listHomes(int bucket) {
        ByteArrayOutputStream rows = rowsByBucket.get(bucket);
        if (rows == null) {
            return List.of();
        }
        Map<String, Map<String, LedgerLine>> sumsByHome = new TreeMap<>();
        for (LedgerLine row : PaymentLedger.parseLines(ByteString.copyFrom(rows.toByteArray()))) {
            sumsByHome
                    .computeIfAbsent(row.getHomeId(), _ -> new TreeMap<>())
                    .merge(row.getProgram(), row, HomeMeasurements::mergeRows);
        }
        return sumsByHome.values().stream()
                .flatMap(sums -> applySources(sums).stream())
                .toList();
    }

    /**
     * The revenue meter includes every device of the home. So the home's first program with that source gets the premises figure,
     * less what its programs with the device source measure, and further ones get 0.
     */
    private List<LedgerLine> applySources(Map<String, LedgerLine> sumsByProgram) {
        LedgerLine premises = sumsByProgram.remove(PREMISES_PROGRAM);
        if (premises != null && sharedHomeIds.contains(premises.getHomeId())) {
            return List.copyOf(sumsByProgram.values());
        }
        long remainingWh = premises == null
                ? 0
                : premises.getMeasuredWh()
                        - sumsByProgram.values().stream()
                                .filter(sum -> !getRate(sum.getProgram()).getIsPremisesSource())
                                .mapToLong(LedgerLine::getMeasuredWh)
                                .sum();
        List<LedgerLine> lines = new ArrayList<>();
        for (LedgerLine sum : sumsByProgram.values()) {
            if (getRate(sum.getProgram()).getIsPremisesSource()) {
                lines.add(sum.toBuilder().setMeasuredWh(remainingWh).build());
                remainingWh = 0;
            } else {
                lines.add(sum);
            }
        }
        return lines;
    }

    /** Concatenated messages parse as one, with all elements of their repeated field. */
    private void addRow(LedgerLine.Builder row) {
        rowsByBucket
                .computeIfAbsent(PaymentLedger.computeBucket(row.getHomeId()), _ -> new ByteArrayOutputStream())
                .writeBytes(LineList.newBuilder().addLines(row).build().toByteArray());
    }

    private static LedgerLine mergeRows(LedgerLine first, LedgerLine second) {

        return (first.getParticipation() == Participation.PARTICIPATION_TREATED ? first : second)
                .toBuilder()
                        .setMeasuredWh(first.getMeasuredWh() + second.getMeasuredWh())
                        .build();
    }
}
