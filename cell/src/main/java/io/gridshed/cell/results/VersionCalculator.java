package io.gridshed.cell.results;

import io.gridshed.cell.control.ControlPlane;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.EventHistory;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.cellstate.SealedEvents;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.server.node.NodeRuntime;
import io.gridshed.settlement.results.EventParticipants;
import io.gridshed.settlement.results.HomeParticipants;
import io.gridshed.settlement.results.LostPeriod;
import io.gridshed.settlement.results.LostResults;
import io.gridshed.settlement.results.ParticipantPages;
import io.gridshed.settlement.results.ResourceHomes;
import io.gridshed.settlement.results.ResourceMembers;
import io.gridshed.settlement.results.ResultSettings;
import io.gridshed.settlement.results.WindowIntervals;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.SettlementMethod;
import io.gridshed.settlement.verification.VerificationParameters;
import io.grpc.Status;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes an event's figures from the region's two logs, for versions and views alike. Thread-safe. */
final class VersionCalculator {

    /** Exceeds a rebound period, and an adjustment period with the rebound before it. */
    private static final long OVERLAP_MARGIN_MILLIS = Duration.ofHours(12).toMillis();

    /**
     * An ended event and those that may share its intervals, as of {@code controlIndex}.
     *
     * @param furtherWindows of the sealed events and the lost commands in the look-back
     */
    record ControlCut(
            long controlIndex,
            CellEvent event,
            List<CellEvent> otherEvents,
            LostResults lost,
            List<EventWindow> furtherWindows) {
        @Nullable
        LostPeriod findLostPeriod() {
            return lost.findLostPeriod(event);
        }
    }

    private final NodeRuntime runtime;
    private final RegionConfig region;
    private final ResultSettings settings;
    private final ControlPlane control;
    private final int intervalSeconds;

    VersionCalculator(
            NodeRuntime runtime,
            RegionConfig region,
            ResultSettings settings,
            ControlPlane control,
            int intervalSeconds) {
        this.runtime = runtime;
        this.region = region;
        this.settings = settings;
        this.control = control;
        this.intervalSeconds = intervalSeconds;
    }

    /** @throws io.grpc.StatusRuntimeException if the event is unknown or running */
    ControlCut captureCut(String eventId, Predicate<String> isVersionLost) {
        return captureCut(eventId, control.getState().getAppliedIndex(), isVersionLost);
    }

    /** @param controlIndex one that this node has applied */
    ControlCut captureCut(String eventId, long controlIndex, Predicate<String> isVersionLost) {
        EventHistory history = control.getState().getEventHistory();
        CellEvent event =
                getEndedEvent(history.findEvent(eventId).flatMap(found -> found.findAsOf(controlIndex)), eventId);
        BiFunction<Long, Long, List<CellEvent>> listOtherEvents = (startMillis, endMillis) ->
                history.listEvents(startMillis - OVERLAP_MARGIN_MILLIS, endMillis + OVERLAP_MARGIN_MILLIS).stream()
                        .filter(other -> !other.getEventId().equals(eventId))
                        .flatMap(other -> other.findAsOf(controlIndex).stream())
                        .toList();
        EventWindow window = EventWindow.computeWindow(event, intervalSeconds);
        long lookBackMillis = window.startMillis() - ResultStore.MAX_INPUT_AGE_MILLIS;
        // An event on the date of the start counts, also if it is later.
        long lookAheadMillis = window.startMillis() + 3 * OVERLAP_MARGIN_MILLIS;
        LostResults lost = LostResults.findLostResults(control.getState(), isVersionLost);
        Stream<EventWindow> lostWindows = lost.streamWindows(lost.gaps().stream()
                .filter(gap -> gap.getEndMillis() >= lookBackMillis && gap.getStartMillis() <= lookAheadMillis)
                .flatMap(gap -> listOtherEvents.apply(gap.getStartMillis(), gap.getEndMillis()).stream())
                .toList());
        Stream<EventWindow> sealedWindows = history.getSealedEvents()
                .streamKeys(lookBackMillis, lookAheadMillis)
                .filter(key -> key.getHasSelection() && !key.getEventId().equals(eventId))
                .map(SealedEvents::getWindow);
        return new ControlCut(
                controlIndex,
                event,
                listOtherEvents.apply(window.rampInStartMillis(), window.rampOutEndMillis()).stream()
                        .filter(other -> !other.selectedDevices().isEmpty())
                        .toList(),
                lost,
                Stream.concat(lostWindows, sealedWindows).toList());
    }

    /** @param versions the event's, oldest first */
    PageSharing.Inputs createInputs(ControlCut cut, StoredReadings readings, List<PublishedVersion> versions) {
        IntFunction<List<ResultRow>> readPublishedPage = createPageReader(versions);
        DeviceRegistry registry = control.getState().getRegistry();
        VerificationParameters parameters = readings.parameters();
        var credited = cut.lost.listCreditedIntervals(parameters);
        ParticipantPages participants = parameters.resolveSource() == MeterSource.PREMISES
                ? new MeterComparison(
                        runtime.runComputation(() -> new HomeParticipants(
                                cut.event,
                                cut.otherEvents,
                                registry,
                                parameters,
                                credited,
                                readPublishedPage,
                                readings::loadStatuses)),
                        readings,
                        registry)
                : new EventParticipants(
                        cut.event,
                        cut.otherEvents,
                        registry,
                        parameters,
                        credited,
                        cut.lost.gaps(),
                        readings::loadStatuses,
                        runtime.getBackgroundWorkers());
        return new PageSharing.Inputs(
                cut,
                participants,
                readings,
                findNewestVersion(versions, parameters.resolveSource()).orElse(null));
    }

    /** @param versions the event's, oldest first */
    ResourceMembers findMembers(
            ControlCut cut, StoredReadings readings, List<PublishedVersion> versions, ResourceHomes homes) {
        VerificationParameters parameters = readings.parameters();
        return new ResourceMembers(
                cut.event,
                cut.otherEvents,
                control.getState().getRegistry(),
                parameters,
                cut.lost.listCreditedIntervals(parameters),
                createPageReader(versions),
                homes,
                readings::loadStatuses);
    }

    private static IntFunction<List<ResultRow>> createPageReader(List<PublishedVersion> versions) {
        return pageIndex -> Stream.of(MeterSource.PREMISES, MeterSource.DEVICES)
                .flatMap(source -> findNewestVersion(versions, source).stream())
                .flatMap(version -> version.readRows(pageIndex).stream())
                .toList();
    }

    private static Optional<PublishedVersion> findNewestVersion(List<PublishedVersion> versions, MeterSource source) {
        return versions.reversed().stream()
                .filter(version -> version.getManifest().parameters().resolveSource() == source)
                .findFirst();
    }

    /** @param pageConsumer receives the pages in order, on the calling thread */
    ComputedVersion computeVersion(
            PageSharing.Inputs inputs,
            List<? extends PageSource> peers,
            ComputationProgress progress,
            Consumer<ComputedVersion.Page> pageConsumer) {
        LocalPages pages = inputs.createPages();
        progress.startComputation(inputs.cut().event().getEventId(), pages.countPages());
        try (var computation = new VersionComputation(pages, runtime.getBackgroundWorkers(), peers)) {
            runtime.runComputation(() -> computation.sumControls(progress::countSummedPage));
            for (int pageIndex = 0; pageIndex < pages.countPages(); pageIndex++) {
                ComputedVersion.Page page = runtime.runComputation(computation::takePage);
                progress.countComputedPage();
                pageConsumer.accept(page);
            }
            return computation.getVersion();
        }
    }

    private CellEvent getEndedEvent(Optional<CellEvent> found, String eventId) {
        CellEvent event = found.orElseThrow(() -> Status.NOT_FOUND
                .withDescription(
                        "region=%s has no event_id=%s: it has not received the event, or has lost it in a rebuild or restore"
                                .formatted(region.name(), eventId))
                .asRuntimeException());
        if (event.isRunning()) {
            throw Status.FAILED_PRECONDITION
                    .withDescription("event_id=%s has no result yet: it runs in region=%s until %s"
                            .formatted(
                                    eventId,
                                    region.name(),
                                    DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                                            Instant.ofEpochMilli(event.getSpec().getEndMillis())
                                                    .atZone(region.timeZone()))))
                    .asRuntimeException();
        }
        return event;
    }

    VerificationParameters createParameters(
            ControlCut cut, SettlementMethod method, int gridSeconds, List<PublishedVersion> versions) {
        CellEvent event = cut.event;
        EventWindow window = EventWindow.computeWindow(event, gridSeconds);
        Instant windowStart = Instant.ofEpochMilli(window.startMillis());
        LocalDate eventDate = LocalDate.ofInstant(windowStart, region.timeZone());
        // The previous day's window then reaches into the event's own date.
        boolean crossesMidnight = window.endMillis()
                > eventDate
                        .plusDays(1)
                        .atStartOfDay(region.timeZone())
                        .toInstant()
                        .toEpochMilli();
        List<LocalDate> eventDays = Stream.concat(
                        cut.otherEvents.stream().map(other -> EventWindow.computeWindow(other, intervalSeconds)),
                        cut.furtherWindows.stream())
                .flatMap(other -> other.listDates(region.timeZone()).stream())
                .filter(date -> isInLookBack(date, eventDate) && (crossesMidnight || !date.equals(eventDate)))
                .toList();
        List<LocalDate> windowDates = WindowIntervals.listDispatchedPeriods(event).stream()
                .map(period -> LocalDate.ofInstant(period.start(), region.timeZone()))
                .toList();

        int methodVersion = selectMethodVersion(control.getState());
        return new VerificationParameters(
                method.method(),
                windowStart,
                Instant.ofEpochMilli(window.endMillis()),
                gridSeconds,
                region.timeZone(),
                region.holidays().stream()
                        .filter(date -> isInLookBack(date, eventDate) || windowDates.contains(date))
                        .toList(),
                eventDays,
                versions.stream()
                        .mapToInt(version -> version.getManifest().parameters().lookBackDays())
                        .max()
                        .orElse(VerificationParameters.MAX_LOOK_BACK_DAYS),
                settings.minimumControlCount(),
                methodVersion,
                EventParticipants.describeEvent(event, gridSeconds, control.getRegionTimeMillis(), methodVersion),
                method.source());
    }

    /** Release 0.3.0 can neither compute nor audit a method version above 5. */
    static int selectMethodVersion(CellState state) {
        return state.isAtLeastVersion7() ? VerificationParameters.METHOD_VERSION : 5;
    }

    /** Other dates stay out of the parameters, so that they cause no new version. */
    private static boolean isInLookBack(LocalDate date, LocalDate eventDate) {
        return !date.isAfter(eventDate)
                && !date.isBefore(eventDate.minusDays(VerificationParameters.MAX_LOOK_BACK_DAYS));
    }
}
