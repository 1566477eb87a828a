package io.gridshed.cli.results;

import com.google.common.collect.Lists;
import io.gridshed.cli.results.Statement.Cause;
import io.gridshed.cli.results.Statement.Omission;
import io.gridshed.cli.results.Statement.SettledEvent;
import io.gridshed.cli.results.Statement.SettledRegion;
import io.gridshed.cli.results.StatementLedger.Booking;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.files.format.Checks;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.results.RowChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Brings each event of a statement from its settled version to its newest, as far as the rows exist. Not thread-safe. */
final class EventSettler {
    private final ResultsClient client;
    private final StatementFiles files;
    private final StatementLedger ledger;
    private final List<Omission> omissions = new ArrayList<>();

    EventSettler(ResultsClient client, StatementFiles files, StatementLedger ledger) {
        this.ledger = ledger;
        this.client = client;
        this.files = files;
    }

    List<Omission> getOmissions() {
        return omissions;
    }

    /** @param settled the event's entry in the previous statement */
    SettledEvent settleEvent(ResultVersion version, @Nullable SettledEvent settled, boolean isInPeriod)
            throws IOException {
        EventManifest manifest = version.event().manifest();
        VersionHistory history = VersionHistory.fetchHistory(client, manifest.eventId());
        Map<String, SettledRegion> regions = new TreeMap<>();
        if (settled != null) {
            Optional<List<SettledRegion>> settledRegions = findSettledRegions(settled, history);
            if (settledRegions.isEmpty()) {
                return keepLostEvent(settled);
            }
            settledRegions.get().forEach(region -> regions.put(region.resolveCell(), region));
        }
        // What was settled for a lost version's occurrences stays so, and the later ones start from no version.
        version.listRegionalManifests()
                .forEach(listed -> regions.computeIfPresent(
                        listed.resolveCell(), (_, base) -> continuesLostVersion(listed, base, history) ? null : base));
        long previousShedWh = sumShed(regions.values());
        var step =
                new StatementFiles.VersionStep(settled == null ? 0 : settled.version(), manifest.version(), isInPeriod);
        for (PublishedManifest<RegionalManifest> listed : version.regions()) {
            String region = listed.manifest().resolveCell();
            settleRegion(step, history, listed, regions.get(region)).ifPresent(added -> regions.put(region, added));
            reportOmissions(listed.manifest(), regions.get(region));
        }
        for (String region : manifest.missingRegions()) {
            omissions.add(new Omission(
                    manifest.eventId(),
                    region,
                    Cause.REGION_MISSING,
                    null,
                    "region=" + region + " has no result yet"
                            + (manifest.missingCells() == null
                                    ? "."
                                    : ": the version lacks cells=" + manifest.missingCells() + ".")));
        }
        return new SettledEvent(
                manifest.eventId(),
                isInPeriod,
                step.previousVersion(),
                manifest.version(),
                version.event().hash(),
                manifest.stage(),
                manifest.missingRegions(),
                sumShed(regions.values()) - previousShedWh,
                manifest.totals().coverage(),
                List.copyOf(regions.values()));
    }

    private static boolean continuesLostVersion(RegionalManifest listed, SettledRegion base, VersionHistory history) {
        return history.versions().stream()
                .flatMap(version -> version.regions().stream())
                .anyMatch(earlier ->
                        earlier.hash().equals(base.hash()) && listed.continuesLostVersion(earlier.manifest()));
    }

    /** Returns whether neither the center nor a region has a version that {@code settled} names. */
    boolean isLostEverywhere(SettledEvent settled) {
        List<SettledRegion> regions = settled.regions();
        if (regions == null) {
            return false;
        }
        List<ResultVersion> versions =
                VersionHistory.fetchHistory(client, settled.eventId()).versions();
        List<String> hashes = Lists.transform(regions, SettledRegion::hash);
        return versions.stream().noneMatch(version -> version.event().hash().equals(settled.hash()))
                && versions.getLast().listRegionalManifests().stream()
                        .flatMap(listed -> client.listRegionalVersions(listed).stream())
                        .noneMatch(stored -> hashes.contains(stored.hash()));
    }

    /** Keeps what was paid for an event whose settled version the center has lost. */
    SettledEvent keepLostEvent(SettledEvent settled) {
        omissions.add(new Omission(
                settled.eventId(),
                null,
                Cause.SETTLED_VERSION_LOST,
                null,
                "this cluster lacks version=%d, which the previous statement lists. That version stays settled."
                        .formatted(settled.version())));
        return settled.withoutDifference();
    }

    void reportMissingResult(String eventId) {
        omissions.add(new Omission(
                eventId,
                null,
                Cause.NO_RESULT,
                null,
                "it has no result yet. A later statement with --previous adds it as an adjustment."));
    }

    private static Optional<List<SettledRegion>> findSettledRegions(SettledEvent settled, VersionHistory history) {
        Optional<ResultVersion> version = history.findVersion(settled.version());
        Checks.checkInput(
                version.isEmpty() || version.get().event().hash().equals(settled.hash()),
                "Version %d of event_id=%s does not have the hash that the previous statement lists"
                        .formatted(settled.version(), settled.eventId()));
        return Optional.ofNullable(settled.regions())
                .or(() -> version.map(found -> Lists.transform(found.regions(), SettledRegion::fromManifest)));
    }

    /** Adds the changes from {@code base} to the newest version that the center has listed and the region still stores. */
    private Optional<SettledRegion> settleRegion(
            StatementFiles.VersionStep step,
            VersionHistory history,
            PublishedManifest<RegionalManifest> listed,
            @Nullable SettledRegion base)
            throws IOException {
        int baseVersion = base == null ? 0 : base.version();
        if (listed.manifest().version() <= baseVersion) {
            return Optional.empty();
        }
        List<PublishedManifest<RegionalManifest>> stored = client.listRegionalVersions(listed.manifest());
        List<String> storedHashes = Lists.transform(stored, PublishedManifest::hash);
        PublishedManifest<RegionalManifest> target = history.versions().reversed().stream()
                .filter(version -> version.event().manifest().version() <= step.version())
                .flatMap(version -> version.regions().stream())
                .filter(regional -> storedHashes.contains(regional.hash())
                        && regional.manifest().version() > baseVersion)
                .findFirst()
                .orElse(null);
        if (target == null) {
            return Optional.empty();
        }
        int comparedVersion = baseVersion;
        if (base != null && !storedHashes.contains(base.hash())) {
            // Homes keep their payments until the readings that were lost with the version have been imported again.
            if (SettledRegion.fromManifest(target).hasFewerReadingsThan(base)
                    || !reverseBookings(step, history.eventId(), base)) {
                return Optional.empty();
            }
            comparedVersion = 0;
        }
        Iterator<RowChange> changes =
                client.streamChanges(target.manifest(), comparedVersion).iterator();
        while (changes.hasNext()) {
            files.addChange(step, target.manifest(), changes.next());
        }
        return Optional.of(SettledRegion.fromManifest(target));
    }

    /** Takes back what was settled for the lost version {@code base}. Returns false, and books nothing, if the ledger lacks a part of it. */
    private boolean reverseBookings(StatementFiles.VersionStep step, String eventId, SettledRegion base)
            throws IOException {
        Collection<Booking> sums =
                ledger.sumBookings(eventId, base.resolveCell()).values();
        if (base.measuredIntervalCount() == null
                || sums.stream().mapToLong(Booking::differenceWh).sum() != base.shedWh()) {
            return false;
        }
        for (Booking sum : sums) {
            files.addBooking(
                    step,
                    new Booking(eventId, sum.region(), sum.cell(), sum.homeId(), sum.deviceId(), -sum.differenceWh()),
                    "row_lost");
        }
        return true;
    }

    private void reportOmissions(RegionalManifest listed, @Nullable SettledRegion settled) {
        for (String detail : ResultText.describeLostPeriods(List.of(listed))) {
            omissions.add(new Omission(listed.eventId(), listed.region(), Cause.COMMANDS_LOST, null, detail));
        }
        if (settled == null || settled.version() < listed.version()) {
            long omittedWh = listed.totals().shedWh() - (settled == null ? 0 : settled.shedWh());
            omissions.add(
                    new Omission(
                            listed.eventId(),
                            listed.region(),
                            Cause.ROWS_LOST,
                            omittedWh,
                            "%s lost result rows in a rebuild or restore, so %s kWh of its version=%d cannot be assigned to homes.%s"
                                    .formatted(
                                            listed.describeSite(),
                                            ResultText.formatKilowattHours(omittedWh),
                                            listed.version(),
                                            settled == null
                                                    ? ""
                                                    : " Import the lost readings, and name every statement that lists the event with --previous.")));
        }
    }

    private static long sumShed(Collection<SettledRegion> regions) {
        return regions.stream().mapToLong(SettledRegion::shedWh).sum();
    }
}
