package io.gridshed.center.payments;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.core.center.CenterState;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.center.PaymentLedger;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.format.EnumNames;
import io.gridshed.core.payments.BookedEntitlements;
import io.gridshed.core.payments.Entitlements;
import io.gridshed.core.payments.EventEntitlements;
import io.gridshed.core.payments.HomeMeasurements;
import io.gridshed.core.payments.SeasonEntitlements;
import io.gridshed.core.payments.proto.EventBasis;
import io.gridshed.core.payments.proto.LedgerItem;
import io.gridshed.core.payments.proto.Omissions;
import io.gridshed.core.payments.proto.Rate;
import io.gridshed.core.payments.proto.ResultReference;
import io.gridshed.core.payments.proto.RunRecord;
import io.gridshed.core.premises.MeterRegistry;
import io.gridshed.core.results.EventManifest;
import io.gridshed.core.results.PublishedManifest;
import io.gridshed.core.results.RegionalManifest;
import io.gridshed.core.results.ResultVersion;
import io.gridshed.core.verification.BaselineMethod;
import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.ResultRow;
import io.grpc.StatusRuntimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Computes the items that a run still lacks: one per event whose amounts have changed, and then one per such season. */
final class RunAttempt {
    private static final int MAX_LISTED_OMISSION_COUNT = 100;
    private static final int EVENT_PAGE_SIZE = 50;

    private final CenterReplica replica;
    private final ResultSource results;
    private final RunRecord run;
    private final RunWriter writer;
    private final PaymentLedger ledger;
    private final DeviceDirectory directory;
    private final MeterRegistry meters;
    private final List<Rate> rates;
    private final Omissions.Builder omissions = Omissions.newBuilder();

    private record PastEvent(String eventId, long startMillis, boolean wasCancelledBeforeStart) {}

    RunAttempt(CenterReplica replica, ResultSource results, RunRecord run) {
        this.replica = replica;
        this.results = results;
        this.run = run;
        writer = new RunWriter(replica, run);
        ledger = replica.readState(CenterState::getLedger);
        directory = replica.readState(CenterState::getDirectory);
        meters = replica.readState(CenterState::getMeters);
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
        coveredEvents.stream().skip(unratedCount).forEachOrdered(this::bookEvent);
        bookSeasons(allEvents);
        writer.finishRun(omissions.build());
    }

    /** Returns all events in order of start. */
    private List<PastEvent> listEvents() {
        return Stream.iterate(
                        readEventPage(Long.MAX_VALUE),
                        page -> !page.isEmpty(),
                        page -> readEventPage(page.getLast().getEventNumber()))
                .flatMap(List::stream)
                .map(event -> new PastEvent(
                        event.getEventId(),
                        event.getStartMillis(),
                        event.getIsCancelled() && event.getCancelMillis() <= event.getStartMillis()))
                .sorted(Comparator.comparingLong(PastEvent::startMillis).thenComparing(PastEvent::eventId))
                .toList();
    }

    private List<EventRecord> readEventPage(long beforeNumber) {
        return replica.readState(state -> state.getEvents().listNewestEvents(beforeNumber, EVENT_PAGE_SIZE));
    }

    private void bookEvent(PastEvent event) {
        List<ResultVersion> deviceVersions = results.listDeviceVersions(event.eventId);
        List<ResultVersion> premisesVersions = results.listPremisesVersions(event.eventId);
        if (deviceVersions.isEmpty() && premisesVersions.isEmpty()) {
            if (!event.wasCancelledBeforeStart) {
                addOmission("event_id=" + event.eventId + " has no result yet");
            }
            return;
        }
        EventBasis basis = createBasis(event, deviceVersions, premisesVersions);
        LedgerItem.Builder item =
                LedgerItem.newBuilder().setEventId(event.eventId).setBasis(basis);
        BookedEntitlements booked = readBooked(item.build());
        LedgerItem newest = booked.findNewestItem().orElse(LedgerItem.getDefaultInstance());
        boolean hasSameBasis = newest.getBasis().equals(item.getBasis());
        if (isInThisRun(booked)
                || (hasSameBasis && event.startMillis < run.getPeriod().getRecheckStartMillis())) {
            return;
        }
        Entitlements owed = booked;
        if (hasSameBasis) {
            item.addAllPools(newest.getPoolsList());
        } else {
            try {
                var computed =
                        new EventEntitlements(readMeasurements(basis.getRatesList(), deviceVersions, premisesVersions));
                item.addAllPools(computed.getPools());
                owed = computed;
            } catch (StatusRuntimeException e) {
                addOmission("event_id=%s keeps its booked amounts, because its rows cannot be read: %s"
                        .formatted(event.eventId, e.getMessage()));
                return;
            }
        }
        writer.writeItem(
                item.build(),
                booked,
                owed.assignAccounts(homeId ->
                        meters.findAccountId(homeId, event.startMillis).orElse("")));
    }

    private EventBasis createBasis(
            PastEvent event, List<ResultVersion> deviceVersions, List<ResultVersion> premisesVersions) {
        EventBasis.Builder basis = EventBasis.newBuilder()
                .setStartMillis(event.startMillis)
                .addAllRates(listRatesInForce(
                        event, (deviceVersions.isEmpty() ? premisesVersions : deviceVersions).getLast()));
        if (!deviceVersions.isEmpty()) {
            basis.setDeviceResult(referenceResult(deviceVersions.getLast()));
        }
        if (!premisesVersions.isEmpty()) {
            basis.setPremisesResult(referenceResult(premisesVersions.getLast()));
        }
        boolean isSettledOnPremises =
                basis.getPremisesResult().getVersion() > basis.getDeviceResult().getVersion();
        for (Rate rate : basis.getRatesList()) {
            ResultReference result = rate.getIsPremisesSource() ? basis.getPremisesResult() : basis.getDeviceResult();
            if (result.getVersion() == 0) {
                addOmission(
                        "event_id=%s has no result yet from the source of program=%s, which pays no energy meanwhile"
                                .formatted(event.eventId, rate.getProgram()));
            } else if (rate.getIsPremisesSource() != isSettledOnPremises) {
                addOmission("event_id=%s is now settled on another source, so program=%s stays at version=%d"
                        .formatted(event.eventId, rate.getProgram(), result.getVersion()));
            }
        }
        return basis.build();
    }

    /** A season's credits follow from the events' lines, so they change only with an event that has, or had, a rate of that season. */
    private void bookSeasons(List<PastEvent> events) {
        Map<String, SeasonEntitlements> seasons = new TreeMap<>();
        ledger.listRunItems(run.getRunNumber()).stream()
                .flatMap(item -> ledger.listSubjectItems(item, run.getRunNumber()).stream())
                .flatMap(item -> item.getBasis().getRatesList().stream())
                .forEach(rate -> seasons.putIfAbsent(rate.getSeason(), new SeasonEntitlements()));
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
            if (!isInThisRun(booked)) {
                writer.writeItem(item, booked, owed);
            }
        });
    }

    private BookedEntitlements readBooked(LedgerItem subject) {
        return new BookedEntitlements(ledger, ledger.listSubjectItems(subject, run.getRunNumber()));
    }

    private boolean isInThisRun(BookedEntitlements booked) {
        return booked.findNewestItem()
                .filter(item -> item.getRunNumber() == run.getRunNumber())
                .isPresent();
    }

    private Collection<Rate> listRatesInForce(PastEvent event, ResultVersion version) {
        ZoneId zone = version.regions().getFirst().manifest().parameters().timeZone();
        String year = Integer.toString(
                Instant.ofEpochMilli(event.startMillis).atZone(zone).getYear());
        Map<String, Rate> ratesByProgram = new TreeMap<>();
        for (Rate rate : rates) {
            if (rate.getStartMillis() <= event.startMillis) {
                ratesByProgram.put(
                        rate.getProgram(),
                        rate.getSeason().isEmpty()
                                ? rate.toBuilder().setSeason(year).build()
                                : rate);
            }
        }
        return ratesByProgram.values();
    }

    private HomeMeasurements readMeasurements(
            List<Rate> eventRates, List<ResultVersion> deviceVersions, List<ResultVersion> premisesVersions) {
        var measurements = new HomeMeasurements(eventRates);
        // Device rows name all programs of a home, and a premises row only one.
        List<ResultVersion> versions = deviceVersions.isEmpty() ? premisesVersions : deviceVersions;
        if (versions.getLast().event().manifest().totals().treatedCount() == 0) {
            return measurements;
        }
        for (PublishedManifest<RegionalManifest> regional : versions.getLast().regions()) {
            Stream.concat(streamRows(regional), streamEarlierControls(regional, versions))
                    .forEach(row -> measurements.addParticipant(
                            row.participant(),
                            getProgram(row.participant()),
                            deviceVersions.isEmpty() ? 0 : row.shedWh()));
        }
        if (!premisesVersions.isEmpty()) {
            premisesVersions.getLast().regions().stream()
                    .flatMap(this::streamRows)
                    .forEach(measurements::addPremisesRow);
        }
        return measurements;
    }

    /** A day-matching version has no control rows, but a change to such a method must not take back the controls' credit. */
    private Stream<ResultRow> streamEarlierControls(
            PublishedManifest<RegionalManifest> newest, List<ResultVersion> versions) {
        return versions.reversed().stream()
                .flatMap(version -> version.regions().stream())
                .filter(regional ->
                        regional.manifest().region().equals(newest.manifest().region())
                                && regional.manifest().parameters().method() == BaselineMethod.CONTROL_GROUP)
                .findFirst()
                .filter(regional -> !regional.hash().equals(newest.hash()))
                .stream()
                .flatMap(this::streamRows)
                .filter(row -> !row.participant().treated());
    }

    private Stream<ResultRow> streamRows(PublishedManifest<RegionalManifest> regional) {
        return IntStream.range(0, regional.manifest().pageCount())
                .mapToObj(page -> results.readRows(regional, page))
                .flatMap(List::stream);
    }

    private String getProgram(Participant device) {
        String program = device.program();
        if (program == null) {
            int index = directory.findDeviceIndex(device.deviceId());
            program = index == DeviceIdTable.NOT_FOUND
                    ? ""
                    : directory.getRecord(index).getProgram();
        }
        return program.isEmpty() ? ProgramRate.DEFAULT_PROGRAM : program;
    }

    /** Also records the regions that {@code version} lacks. */
    private ResultReference referenceResult(ResultVersion version) {
        EventManifest manifest = version.event().manifest();
        if (!manifest.missingRegions().isEmpty()) {
            addOmission("event_id=%s has no result yet in regions=%s"
                    .formatted(manifest.eventId(), manifest.missingRegions()));
        }
        return ResultReference.newBuilder()
                .setVersion(manifest.version())
                .setHash(version.event().hash())
                .setStage(EnumNames.formatConstant(manifest.stage()))
                .build();
    }

    private void addOmission(String detail) {
        omissions.setCount(omissions.getCount() + 1);
        if (omissions.getDetailsCount() < MAX_LISTED_OMISSION_COUNT) {
            omissions.addDetails(detail);
        }
    }
}
