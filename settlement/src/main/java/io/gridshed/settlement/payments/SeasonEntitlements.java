package io.gridshed.settlement.payments;

import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.Participation;
import io.gridshed.proto.payments.Rate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/** One credit for each home, program and account that took part in a season, at the rate of its first event. */
public final class SeasonEntitlements implements Entitlements {
    private record SeasonEvent(Entitlements participants, Map<String, Long> centsByProgram) {}

    private final List<SeasonEvent> events = new ArrayList<>();
    private final List<Entitlements> fixedCredits = new ArrayList<>();
    private final RoaringBitmap buckets = new RoaringBitmap();

    /** Adds credits that are owed whatever the events are. Of two for one payee, the first counts. */
    public void addCredits(Entitlements credits) {
        fixedCredits.add(credits);
        buckets.or(credits.getBuckets());
    }

    /** Adds the next event in order of start, with those of its rates that belong to this season. */
    public void addEvent(Entitlements participants, List<Rate> rates) {
        Map<String, Long> centsByProgram = rates.stream()
                .filter(rate -> rate.getSeasonCents() > 0)
                .collect(Collectors.toMap(Rate::getProgram, Rate::getSeasonCents));
        if (!centsByProgram.isEmpty()) {
            events.add(new SeasonEvent(participants, centsByProgram));
            buckets.or(participants.getBuckets());
        }
    }

    @Override
    public RoaringBitmap getBuckets() {
        return buckets;
    }

    @Override
    public List<LedgerLine> listLines(int bucket) {
        Set<LedgerLine> credits = new TreeSet<>(KEY_ORDER);
        fixedCredits.forEach(fixed -> credits.addAll(fixed.listLines(bucket)));
        for (SeasonEvent event : events) {
            for (LedgerLine line : event.participants.listLines(bucket)) {
                Long cents = event.centsByProgram.get(line.getProgram());
                if (cents != null && !line.getIsIneligible()) {
                    credits.add(line.toBuilder()
                            .clearMeasuredWh()
                            .clearCreditedWh()
                            .clearEnergyCents()
                            .setParticipation(Participation.PARTICIPATION_SEASON)
                            .setCreditCents(cents)
                            .build());
                }
            }
        }
        return List.copyOf(credits);
    }
}
