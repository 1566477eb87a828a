package io.gridshed.center.payments;

import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.proto.payments.Rate;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.settlement.payments.HomeMeasurements;
import io.gridshed.settlement.payments.ShedScale;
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
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the rows from which one event is paid, region by region. */
final class EventRows {
    /** @param errorsByRegion why the rows of a region are not in {@code homes} */
    record Measurements(HomeMeasurements homes, SortedMap<String, String> errorsByRegion) {}

    private final ResultSource results;
    private final DeviceDirectory directory;
    private final List<ResultVersion> versions;

    /** @param versions the event's, oldest first; not empty */
    EventRows(ResultSource results, DeviceDirectory directory, List<ResultVersion> versions) {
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
                        regional.manifest().region(), version.event().manifest().version())));
        return numbersByRegion;
    }

    /** @param includesUnbegunRegions whether a region pays in which the event never began */
    Measurements readMeasurements(List<Rate> rates, boolean includesUnbegunRegions) {
        SortedSet<String> regions = new TreeSet<>();
        if (versions.getLast().event().manifest().totals().treatedCount() > 0) {
            versions.getLast().regions().stream()
                    .filter(regional -> includesUnbegunRegions || hasBegun(regional))
                    .forEach(regional -> regions.add(regional.manifest().region()));
        }
        SortedMap<String, String> errorsByRegion = new TreeMap<>();
        var homes = new HomeMeasurements(rates, ProgramRate.DEFAULT_PROGRAM);
        for (String region : regions) {
            var regional = new HomeMeasurements(rates, ProgramRate.DEFAULT_PROGRAM);
            try {
                readRegion(region, regional);
                homes.addMeasurements(regional);
            } catch (StatusRuntimeException e) {
                errorsByRegion.put(region, String.valueOf(e.getMessage()));
            }
        }
        return new Measurements(homes, errorsByRegion);
    }

    private boolean isContinued(PublishedManifest<RegionalManifest> regional) {
        return versions.getLast().listRegionalManifests().stream()
                .anyMatch(newest -> newest.region().equals(regional.manifest().region())
                        && newest.continuesLostVersion(regional.manifest()));
    }

    private void readRegion(String region, HomeMeasurements homes) {
        for (MeterSource source : MeterSource.values()) {
            List<PublishedManifest<RegionalManifest>> newestFirst = listNewestFirst(region, source);
            if (newestFirst.isEmpty()) {
                continue;
            }
            VerificationParameters parameters =
                    newestFirst.getFirst().manifest().parameters();
            boolean hasCurrentDeviceRows =
                    hasCurrentDeviceRows(newestFirst.getFirst().manifest());
            Stream.concat(streamRows(newestFirst.getFirst()), streamEarlierControls(newestFirst))
                    .forEach(row -> {
                        boolean isMeasured = row.countMeasuredIntervals(parameters) > 0
                                || row.countExpectedIntervals(parameters) == 0
                                || row.shedWh() != 0;
                        if (source == MeterSource.DEVICES) {
                            homes.addDeviceRow(
                                    row,
                                    getProgram(row.participant()),
                                    isMeasured,
                                    ShedScale.computeScale(row, parameters)::scaleShed);
                        } else {
                            homes.addPremisesRow(row, getProgram(row.participant()), isMeasured, hasCurrentDeviceRows);
                        }
                        homes.addMissedRelease(row, getProgram(row.participant()), parameters);
                    });
        }
    }

    private List<PublishedManifest<RegionalManifest>> listNewestFirst(String region, MeterSource source) {
        return versions.reversed().stream()
                .flatMap(version -> version.regions().stream())
                .filter(regional -> regional.manifest().region().equals(region)
                        && hasSource(regional, source)
                        && !isContinued(regional))
                .toList();
    }

    /** Returns whether the region's newest device rows cover every occurrence of {@code manifest}. None follows a final version. */
    private boolean hasCurrentDeviceRows(RegionalManifest manifest) {
        return listNewestFirst(manifest.region(), MeterSource.DEVICES).stream()
                .limit(1)
                .map(PublishedManifest::manifest)
                .anyMatch(devices ->
                        devices.version() >= manifest.version() || devices.stage() != ResultStage.PROVISIONAL);
    }

    /** Before format version 4, a day-matching version has no control rows, so those of an earlier method have the controls' credit. */
    private Stream<ResultRow> streamEarlierControls(List<PublishedManifest<RegionalManifest>> newestFirst) {
        if (hasControlRows(newestFirst.getFirst())) {
            return Stream.empty();
        }
        return newestFirst.stream()
                .filter(EventRows::hasControlRows)
                .limit(1)
                .flatMap(this::streamRows)
                .filter(row -> !row.participant().treated());
    }

    private Stream<ResultRow> streamRows(PublishedManifest<RegionalManifest> regional) {
        return IntStream.range(0, regional.manifest().pageCount())
                .mapToObj(page -> results.readRows(regional, page))
                .flatMap(List::stream);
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
