package io.gridshed.center.payments;

import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.proto.payments.MeasuredRow;
import io.gridshed.proto.payments.Rate;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.server.node.BackgroundWorkers;
import io.gridshed.settlement.payments.HomeMeasurements;
import io.gridshed.settlement.payments.PaymentWorkspace;
import io.gridshed.settlement.payments.RowAttributor;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultStage;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the rows from which one event is paid, from several cells at once. */
final class EventRows {
    private static final int CONCURRENT_CELL_COUNT = 8;
    private static final int CONCURRENT_CALLS_PER_CELL = 4;
    private static final int PAGES_PER_CALL = 8;

    /** @param errorsByRegion why the rows of a region are not in {@code homes} */
    record Measurements(HomeMeasurements homes, SortedMap<String, String> errorsByRegion) {}

    private final ResultSource results;
    private final DeviceDirectory directory;
    private final List<ResultVersion> versions;
    private final BackgroundWorkers workers;
    private final PaymentWorkspace workspace;

    /** @param versions the event's, oldest first; not empty */
    EventRows(
            ResultSource results,
            DeviceDirectory directory,
            List<ResultVersion> versions,
            BackgroundWorkers workers,
            PaymentWorkspace workspace) {
        this.workers = workers;
        this.workspace = workspace;
        this.results = results;
        this.directory = directory;
        this.versions = versions;
    }

    /** Returns the newest version in which a region has {@code source}. */
    Optional<ResultVersion> findNewestVersion(MeterSource source) {
        return versions.reversed().stream()
                .filter(version -> version.regions().stream().anyMatch(regional -> hasSource(regional, source)))
                .findFirst();
    }

    /** Returns whether each region's newest version has {@code source}. */
    boolean isSettledOn(MeterSource source) {
        return versions.getLast().regions().stream().allMatch(regional -> hasSource(regional, source));
    }

    /** Returns, by region, the number of the last version that lists rows which are lost, and which later occurrences continue. */
    SortedMap<String, Integer> findContinuedVersions() {
        SortedMap<String, Integer> numbersByRegion = new TreeMap<>();
        versions.forEach(version -> version.regions().stream()
                .filter(this::isContinued)
                .forEach(regional -> numbersByRegion.put(
                        regional.manifest().resolveCell(),
                        version.event().manifest().version())));
        return numbersByRegion;
    }

    /** @param includesUnbegunRegions whether a region pays in which the event never began */
    Measurements readMeasurements(List<Rate> rates, boolean includesUnbegunRegions) {
        SortedSet<String> regions = new TreeSet<>();
        if (versions.getLast().event().manifest().totals().treatedCount() > 0) {
            versions.getLast().regions().stream()
                    .filter(regional -> includesUnbegunRegions || hasBegun(regional))
                    .forEach(regional -> regions.add(regional.manifest().resolveCell()));
        }
        SortedMap<String, String> errorsByRegion = new ConcurrentSkipListMap<>();
        var homes = new HomeMeasurements(rates, ProgramRate.DEFAULT_PROGRAM, workspace);
        List<String> names = List.copyOf(regions);
        runConcurrently(names.size(), CONCURRENT_CELL_COUNT, index -> {
            try {
                readRegion(names.get(index), rows -> homes.addRows(index + 1, rows));
            } catch (StatusRuntimeException e) {
                homes.discardRows(index + 1);
                errorsByRegion.put(names.get(index), String.valueOf(e.getMessage()));
            }
        });
        return new Measurements(homes, errorsByRegion);
    }

    private boolean isContinued(PublishedManifest<RegionalManifest> regional) {
        return versions.getLast().listRegionalManifests().stream()
                .anyMatch(newest ->
                        newest.resolveCell().equals(regional.manifest().resolveCell())
                                && newest.continuesLostVersion(regional.manifest()));
    }

    /** @param output is called on the workers */
    private void readRegion(String region, Consumer<List<MeasuredRow>> output) {
        for (MeterSource source : MeterSource.values()) {
            List<PublishedManifest<RegionalManifest>> newestFirst = listNewestFirst(region, source);
            if (newestFirst.isEmpty()) {
                continue;
            }
            PublishedManifest<RegionalManifest> newest = newestFirst.getFirst();
            VerificationParameters parameters = newest.manifest().parameters();
            boolean hasCurrentDeviceRows = hasCurrentDeviceRows(newest.manifest());
            Consumer<Stream<ResultRow>> attributeRows = rows -> {
                List<MeasuredRow> measured = new ArrayList<>();
                var attributor = new RowAttributor(row -> measured.add(row.build()));
                rows.forEach(
                        row -> attributor.addRow(row, getProgram(row.participant()), parameters, hasCurrentDeviceRows));
                output.accept(measured);
            };
            if (results.hasMeasuredRows(newest)) {
                readMeasuredRows(newest, hasCurrentDeviceRows, output);
            } else {
                readRows(newest, rows -> attributeRows.accept(rows.stream()));
            }
            findEarlierControls(newestFirst)
                    .ifPresent(earlier -> readRows(
                            earlier,
                            rows -> attributeRows.accept(rows.stream()
                                    .filter(row -> !row.participant().treated()))));
        }
    }

    private void readMeasuredRows(
            PublishedManifest<RegionalManifest> version,
            boolean hasCurrentDeviceRows,
            Consumer<List<MeasuredRow>> output) {
        int pageCount = version.manifest().pageCount();
        runConcurrently(Math.ceilDiv(pageCount, PAGES_PER_CALL), CONCURRENT_CALLS_PER_CELL, callIndex -> {
            int firstPageIndex = callIndex * PAGES_PER_CALL;
            processPages(
                    results.readMeasuredRows(
                            version,
                            firstPageIndex,
                            Math.min(pageCount, firstPageIndex + PAGES_PER_CALL),
                            hasCurrentDeviceRows),
                    output);
        });
    }

    private void readRows(PublishedManifest<RegionalManifest> version, Consumer<List<ResultRow>> output) {
        runConcurrently(
                version.manifest().pageCount(),
                CONCURRENT_CALLS_PER_CELL,
                pageIndex -> processPages(results.readRows(version, pageIndex), output));
    }

    /** Decodes an answer on a worker, since the threads that wait for the network also serve requests. */
    private <T> void processPages(Supplier<List<T>> decodeRows, Consumer<List<T>> output) {
        workers.runTask(() -> output.accept(decodeRows.get()));
    }

    private static void runConcurrently(int taskCount, int concurrentCount, IntConsumer task) {
        IntStream.range(0, taskCount)
                .boxed()
                .gather(Gatherers.mapConcurrent(concurrentCount, index -> {
                    task.accept(index);
                    return index;
                }))
                .forEach(_ -> {});
    }

    private List<PublishedManifest<RegionalManifest>> listNewestFirst(String region, MeterSource source) {
        return versions.reversed().stream()
                .flatMap(version -> version.regions().stream())
                .filter(regional -> regional.manifest().resolveCell().equals(region)
                        && hasSource(regional, source)
                        && !isContinued(regional))
                .toList();
    }

    /** Returns whether the region's newest device rows cover every occurrence of {@code manifest}. None follows a final version. */
    private boolean hasCurrentDeviceRows(RegionalManifest manifest) {
        return listNewestFirst(manifest.resolveCell(), MeterSource.DEVICES).stream()
                .limit(1)
                .map(PublishedManifest::manifest)
                .anyMatch(devices ->
                        devices.version() >= manifest.version() || devices.stage() != ResultStage.PROVISIONAL);
    }

    /** Before format version 4, a day-matching version has no control rows, so those of an earlier method have the controls' credit. */
    private static Optional<PublishedManifest<RegionalManifest>> findEarlierControls(
            List<PublishedManifest<RegionalManifest>> newestFirst) {
        return hasControlRows(newestFirst.getFirst())
                ? Optional.empty()
                : newestFirst.stream().filter(EventRows::hasControlRows).findFirst();
    }

    /** A row before method version 4 has no program. */
    private String getProgram(Participant device) {
        String program = device.program();
        if (program != null) {
            return program;
        }
        int index = directory.findDeviceIndex(device.deviceId());
        return index == DeviceIdTable.NOT_FOUND
                ? ""
                : directory.getRecord(index).getProgram();
    }

    private static boolean hasControlRows(PublishedManifest<RegionalManifest> regional) {
        return regional.manifest().formatVersion() >= 4
                || regional.manifest().parameters().method() == BaselineMethod.CONTROL_GROUP;
    }

    /** Returns false if the region cancelled or ended the event before its start, and before any pre-cooling. */
    private static boolean hasBegun(PublishedManifest<RegionalManifest> regional) {
        VerificationParameters parameters = regional.manifest().parameters();
        return parameters.countWindowIntervals() > 0
                || Boolean.TRUE.equals(parameters.resolveEventFacts().hasPrecooling());
    }

    private static boolean hasSource(PublishedManifest<RegionalManifest> regional, MeterSource source) {
        return regional.manifest().parameters().resolveSource() == source;
    }
}
