package io.gridshed.settlement.payments;

import com.google.common.collect.Iterables;
import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.proto.payments.LedgerItem;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.Participation;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** What the ledger has booked for one event or season: the newest line of each key, unless that is a reversal. */
public final class BookedEntitlements implements Entitlements {
    private final PaymentLedger ledger;
    private final List<LedgerItem> items;
    private final RoaringBitmap buckets = new RoaringBitmap();

    /** @param items oldest first */
    public BookedEntitlements(PaymentLedger ledger, List<LedgerItem> items) {
        this.ledger = ledger;
        this.items = items;
        items.forEach(item -> buckets.or(Bitmaps.decodeBitmap(item.getBuckets())));
    }

    public Optional<LedgerItem> findNewestItem() {
        return Optional.ofNullable(Iterables.getLast(items, null));
    }

    /** Returns whether format version 5 has booked a line. Its credits for an event that never began are not taken back. */
    public boolean hasLinesOfVersion5() {
        return items.stream()
                .anyMatch(item ->
                        !item.getOmitsUnbegunRegions() && item.getTotals().getLineCount() > 0);
    }

    /** Returns what was booked from the event's result versions up to {@code versionNumber}. */
    public BookedEntitlements limitToVersion(int versionNumber) {
        return new BookedEntitlements(
                ledger,
                items.stream()
                        .takeWhile(item -> Math.max(
                                        item.getBasis().getDeviceResult().getVersion(),
                                        item.getBasis().getPremisesResult().getVersion())
                                <= versionNumber)
                        .toList());
    }

    @Override
    public RoaringBitmap getBuckets() {
        return buckets;
    }

    @Override
    public List<LedgerLine> listLines(int bucket) {
        return buckets.contains(bucket) ? List.copyOf(indexLines(bucket).values()) : List.of();
    }

    /** Returns the lines that bring the booked ones of {@code bucket} to those of {@code owed}. */
    public List<LedgerLine> computeDifferences(Entitlements owed, int bucket) {
        Map<LedgerLine, LedgerLine> unmatched = indexLines(bucket);
        List<LedgerLine> differences = new ArrayList<>();
        for (LedgerLine line : owed.listLines(bucket)) {
            LedgerLine booked = unmatched.remove(line);
            if (booked == null) {
                differences.add(line.toBuilder().setAmountCents(sumCents(line)).build());
            } else if (!line.toBuilder()
                    .setAmountCents(booked.getAmountCents())
                    .build()
                    .equals(booked)) {
                differences.add(line.toBuilder()
                        .setAmountCents(sumCents(line) - sumCents(booked))
                        .build());
            }
        }
        for (LedgerLine booked : unmatched.values()) {
            differences.add(LedgerLine.newBuilder()
                    .setHomeId(booked.getHomeId())
                    .setProgram(booked.getProgram())
                    .setAccountId(booked.getAccountId())
                    .setAmountCents(-sumCents(booked))
                    .build());
        }
        return differences;
    }

    private Map<LedgerLine, LedgerLine> indexLines(int bucket) {
        Map<LedgerLine, LedgerLine> linesByKey = new TreeMap<>(KEY_ORDER);
        items.forEach(item -> ledger.listLines(item, bucket).forEach(line -> linesByKey.put(line, line)));
        linesByKey.values().removeIf(line -> line.getParticipation() == Participation.PARTICIPATION_NONE);
        return linesByKey;
    }

    private static long sumCents(LedgerLine line) {
        return line.getEnergyCents() + line.getCreditCents();
    }
}
