package io.gridshed.center.payments;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.centerstate.HomeHistory;
import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.payments.EventBasis;
import io.gridshed.proto.payments.LedgerItem;
import io.gridshed.proto.payments.Omissions;
import io.gridshed.proto.payments.Rate;
import io.gridshed.proto.payments.ResultReference;
import io.gridshed.proto.payments.RunRecord;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.MeterRegistry;
import io.gridshed.registry.format.EnumNames;
import io.gridshed.settlement.payments.BookedEntitlements;
import io.gridshed.settlement.payments.Entitlements;
import io.gridshed.settlement.payments.EventEntitlements;
import io.gridshed.settlement.payments.HomeMeasurements;
import io.gridshed.settlement.payments.PaymentWorkspace;
import io.gridshed.settlement.payments.SeasonEntitlements;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.MeterSource;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Computes the items that a run still lacks: one per event whose amounts have changed, and then one per such season. */
final class RunAttempt {
    private static final int MAX_LISTED_OMISSION_COUNT = 100;
    private static final int EVENT_PAGE_SIZE = 50;

    private final CenterReplica replica;
    private final ResultSource results;
    private final RunResources resources;
    private final RunRecord run;
    private final RunWriter writer;
    private final PaymentLedger ledger;
    private final DeviceDirectory directory;
    private final MeterRegistry meters;
    private final HomeHistory homeHistory;
    private final List<Rate> rates;
    private final Omissions.Builder omissions = Omissions.newBuilder();

    private record PastEvent(String eventId, long startMillis, long endMillis, boolean wasCancelledBeforeStart) {}

    RunAttempt(CenterReplica replica, ResultSource results, RunResources resources, RunRecord run) {
        this.resources = resources;
        this.replica = replica;
        this.results = results;
        this.run = run;
        writer = new RunWriter(replica, run, resources.workers());
        ledger = replica.readState(CenterState::getLedger);
        directory = replica.readState(CenterState::getDirectory);
        meters = replica.readState(CenterState::getMeters);
        homeHistory = replica.readState(CenterState::getHomeHistory);
        rates = ledger.listRates();
    }

    void completeRun() {
        long firstRateMillis =
                rates.stream().mapToLong(Rate::getStartMillis).min().orElse(Long.MAX_VALUE);
        List<PastEvent> allEvents = listEvents();
        List<PastEvent> coveredEvents = allEvents.stream()
                .filter(event -> event.startMillis < run.getPeriod().getEndMillis())
                .toList();
        long unratedCount = coveredEvents.stream()
                .filter(event -> event.startMillis < firstRateMillis)
                .count();
        if (unratedCount > 0) {
            addOmission("No program had a rate at the start of event_count=" + unratedCount + " events");
        }
        coveredEvents.stream().skip(unratedCount).forEachOrdered(event -> {
            try (PaymentWorkspace workspace = resources.openWorkspace()) {
                bookEvent(event, workspace);
            }
        });
        bookSeasons(allEvents);
        writer.finishRun(omissions.build());
    }

    /** Returns all events in order of start. */
    private List<PastEvent> listEvents() {
        return streamEvents(replica)
                .map(event -> new PastEvent(
                        event.getEventId(),
                        event.getStartMillis(),
                        Math.max(event.getStartMillis(), event.getEndMillis()),
                        event.getIsCancelled() && event.getCancelMillis() <= event.getStartMillis()))
                .sorted(Comparator.comparingLong(PastEvent::startMillis).thenComparing(PastEvent::eventId))
                .toList();
    }

    static Stream<EventRecord> streamEvents(CenterReplica replica) {
        return Stream.iterate(
                        readEventPage(replica, Long.MAX_VALUE),
                        page -> !page.isEmpty(),
                        page -> readEventPage(replica, page.getLast().getEventNumber()))
                .flatMap(List::stream);
    }

    private static List<EventRecord> readEventPage(CenterReplica replica, long beforeNumber) {
        return replica.readState(state -> state.getEvents().listNewestEvents(beforeNumber, EVENT_PAGE_SIZE));
    }

    private void bookEvent(PastEvent event, PaymentWorkspace workspace) {
        List<ResultVersion> versions = results.listVersions(event.eventId);
        if (versions.isEmpty()) {
            if (!event.wasCancelledBeforeStart) {
                addOmission("event_id=" + event.eventId + " has no result yet");
            }
            return;
        }
        var rows = new EventRows(results, directory, versions, resources.workers(), workspace);
        LedgerItem.Builder item = LedgerItem.newBuilder()
                .setEventId(event.eventId)
                .setBasis(createBasis(event, versions.getLast(), rows))
                .setOmitsUnbegunRegions(true);
        BookedEntitlements booked = readBooked(item.build());
        LedgerItem newest = booked.findNewestItem().orElse(LedgerItem.getDefaultInstance());
        Entitlements owed = booked;
        if (!newest.getBasis().equals(item.getBasis())) {
            owed = computeEntitlements(event, rows, booked, item);
        } else if (event.startMillis >= run.getPeriod().getRecheckStartMillis()) {
            item.addAllPools(newest.getPoolsList()).addAllOmissions(newest.getOmissionsList());
        } else {
            return;
        }
        item.getOmissionsList().forEach(this::addOmission);
        writer.writeItem(
                item.build(),
                booked,
                owed.assignAccounts(homeId ->
                        meters.findAccountId(homeId, event.startMillis).orElse("")));
    }

    /** Adds the pools, omissions and unread regions to {@code item}. A basis with such regions differs from the next run's. */
    private Entitlements computeEntitlements(
            PastEvent event, EventRows rows, BookedEntitlements booked, LedgerItem.Builder item) {
        EventRows.Measurements measured =
                rows.readMeasurements(item.getBasis().getRatesList(), booked.hasLinesOfVersion5());
        rows.findContinuedVersions().forEach((region, lostNumber) -> {
            measured.homes()
                    .addLostFigures(
                            booked.limitToVersion(lostNumber),
                            homeId -> findRegions(homeId, event).equals(Set.of(region)));
            item.addOmissions(
                    "event_id=%s pays only what was booked for the occurrences up to version=%d in %s, whose rows are lost"
                            .formatted(event.eventId, lostNumber, describeCell(region)));
        });
        Set<String> unreadRegions = measured.errorsByRegion().keySet();
        if (!unreadRegions.isEmpty()) {
            item.getBasisBuilder().addAllUnreadRegions(unreadRegions);
            measured.homes()
                    .keepBookedHomes(
                            booked, homeId -> !Collections.disjoint(findRegions(homeId, event), unreadRegions));
        }
        measured.errorsByRegion()
                .forEach((region, error) -> item.addOmissions(
                        "event_id=%s keeps its booked amounts in %s, because its rows cannot be read: %s"
                                .formatted(event.eventId, describeCell(region), error)));
        measured.homes()
                .getUnratedPrograms()
                .forEach(program ->
                        item.addOmissions("event_id=%s pays nothing to program=%s, which had no rate at its start"
                                .formatted(event.eventId, program)));
        var computed = new EventEntitlements(measured.homes());
        computed.getUnmeasuredCounts()
                .forEach((program, homeCount) -> item.addOmissions(
                        "event_id=%s pays no energy to home_count=%d treated homes of program=%s, which lack readings or a baseline"
                                .formatted(event.eventId, homeCount, program)));
        if (computed.getEstimatedHomeCount() > 0) {
            item.addOmissions(
                    "event_id=%s divides the premises energy of home_count=%d homes among their programs by incomplete device readings. Once those have arrived, request its result with --source devices, and then with --source premises"
                            .formatted(event.eventId, computed.getEstimatedHomeCount()));
        }
        item.addAllPools(computed.getPools());
        return computed;
    }

    /** Returns the regions that owned a device of the home when the event started, or when the device joined the home during it. */
    private Set<String> findRegions(String homeId, PastEvent event) {
        Set<String> regions = new TreeSet<>();
        int homelessIndex = HomeMeasurements.findDeviceId(homeId)
                .map(directory::findDeviceIndex)
                .orElse(DeviceIdTable.NOT_FOUND);
        Map<Integer, RangeSet<Long>> memberships = homelessIndex == DeviceIdTable.NOT_FOUND
                ? homeHistory.findMemberships(homeId)
                : Map.of(homelessIndex, TreeRangeSet.<Long>create().complement());
        memberships.forEach((index, times) -> times.subRangeSet(Range.closed(event.startMillis, event.endMillis))
                .asRanges()
                .forEach(range -> directory
                        .getOwnershipPeriods(index)
                        .findOwner(range.lowerEndpoint())
                        .ifPresent(regions::add)));
        return regions;
    }

    private EventBasis createBasis(PastEvent event, ResultVersion newest, EventRows rows) {
        EventManifest manifest = newest.event().manifest();
        if (!manifest.missingRegions().isEmpty()) {
            addOmission("event_id=%s has no result yet in %s"
                    .formatted(event.eventId, replica.getCellMap().describeCells(manifest.resolveMissingCells())));
        }
        EventBasis.Builder basis =
                EventBasis.newBuilder().setStartMillis(event.startMillis).addAllRates(listRatesInForce(event, newest));
        rows.findNewestVersion(MeterSource.DEVICES)
                .map(RunAttempt::referenceResult)
                .ifPresent(basis::setDeviceResult);
        rows.findNewestVersion(MeterSource.PREMISES)
                .map(RunAttempt::referenceResult)
                .ifPresent(basis::setPremisesResult);
        for (Rate rate : basis.getRatesList()) {
            ResultReference result = rate.getIsPremisesSource() ? basis.getPremisesResult() : basis.getDeviceResult();
            if (result.getVersion() == 0) {
                addOmission(
                        "event_id=%s has no result yet from the source of program=%s, which pays no energy meanwhile"
                                .formatted(event.eventId, rate.getProgram()));
            } else if (!rows.isSettledOn(rate.getIsPremisesSource() ? MeterSource.PREMISES : MeterSource.DEVICES)) {
                addOmission("event_id=%s is now settled on another source, so program=%s stays at version=%d"
                        .formatted(event.eventId, rate.getProgram(), result.getVersion()));
            }
        }
        return basis.build();
    }

    /** A season's credits follow from the events' lines, so they change only with an event that has, or had, a rate of that season, or with the rate of a kept credit. */
    private void bookSeasons(List<PastEvent> events) {
        Map<String, SeasonEntitlements> seasons = new TreeMap<>();
        ledger.listRunItems(run.getRunNumber()).stream()
                .flatMap(item -> ledger.listSubjectItems(item, run.getRunNumber()).stream())
                .flatMap(item -> item.getBasis().getRatesList().stream())
                .forEach(rate -> seasons.putIfAbsent(rate.getSeason(), new SeasonEntitlements()));
        ledger.streamRuns(run.getRunNumber())
                .filter(RunRecord::getFollowsLostRuns)
                .flatMap(earlier -> ledger.listRunItems(earlier.getRunNumber()).stream())
                .filter(LedgerItem::getIsKept)
                .forEach(kept -> seasons.putIfAbsent(kept.getSeason(), new SeasonEntitlements()));
        for (PastEvent event : events) {
            BookedEntitlements booked =
                    readBooked(LedgerItem.newBuilder().setEventId(event.eventId).build());
            booked.findNewestItem()
                    .ifPresent(item -> seasons.forEach((name, season) -> season.addEvent(
                            booked,
                            item.getBasis().getRatesList().stream()
                                    .filter(rate -> rate.getSeason().equals(name))
                                    .toList())));
        }
        seasons.forEach((name, owed) -> {
            LedgerItem item = LedgerItem.newBuilder().setSeason(name).build();
            BookedEntitlements booked = readBooked(item);
            ledger.listSubjectItems(item, run.getRunNumber()).stream()
                    .filter(LedgerItem::getIsKept)
                    .forEach(kept -> owed.addCredits(KeptSeasonCredits.repriceCredits(ledger, kept, rates)));
            writer.writeItem(item, booked, owed);
        });
    }

    private BookedEntitlements readBooked(LedgerItem subject) {
        return new BookedEntitlements(ledger, ledger.listSubjectItems(subject, run.getRunNumber()));
    }

    private Collection<Rate> listRatesInForce(PastEvent event, ResultVersion version) {
        ZoneId zone = version.regions().getFirst().manifest().parameters().timeZone();
        Map<String, Rate> ratesByProgram = new TreeMap<>();
        for (Rate rate : rates) {
            if (rate.getStartMillis() <= event.startMillis) {
                ratesByProgram.put(
                        rate.getProgram(),
                        rate.toBuilder()
                                .setSeason(resolveSeason(rate, event.startMillis, zone))
                                .build());
            }
        }
        return ratesByProgram.values();
    }

    static String resolveSeason(Rate rate, long timeMillis, ZoneId zone) {
        return rate.getSeason().isEmpty()
                ? Integer.toString(Instant.ofEpochMilli(timeMillis).atZone(zone).getYear())
                : rate.getSeason();
    }

    private static ResultReference referenceResult(ResultVersion version) {
        EventManifest manifest = version.event().manifest();
        return ResultReference.newBuilder()
                .setVersion(manifest.version())
                .setHash(version.event().hash())
                .setStage(EnumNames.formatConstant(manifest.stage()))
                .build();
    }

    private String describeCell(String cell) {
        return (replica.getCellMap().findVisibleName(cell) == null ? "region=" : "cell=") + cell;
    }

    private void addOmission(String detail) {
        omissions.setCount(omissions.getCount() + 1);
        if (omissions.getDetailsCount() < MAX_LISTED_OMISSION_COUNT) {
            omissions.addDetails(detail);
        }
    }
}
