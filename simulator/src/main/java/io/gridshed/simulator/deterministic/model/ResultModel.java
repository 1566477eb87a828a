package io.gridshed.simulator.deterministic.model;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import com.google.common.primitives.Ints;
import io.gridshed.client.results.ResultResponses;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.EventFacts;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.simulator.check.Promise;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Which interval counts where: a version never changes, and an interval of a device counts for at most one event. */
public final class ResultModel {
    /** The versions of one event at the center or in one region. */
    public record Chain(String eventId, String site) {}

    private record Version(Chain chain, int number) {}

    /**
     * The intervals of the treated devices.
     *
     * @param windowKeys those in the window, its ramps and an overrun
     * @param creditedShares the event's share of those of {@code windowKeys} that count for it
     * @param paidKeys those of {@code creditedShares} that are not in a ramp
     * @param commandedKeys those in the window in which the event commanded the device throughout
     * @param missingKeys those of {@code windowKeys} that are not excluded and have no reading
     * @param laterKeys those of {@code missingKeys} that follow the window, and so can follow the version's publication
     * @param gaps those of the window that lie between two occurrences
     */
    private record Content(
            Set<ReadingModel.Key> windowKeys,
            Map<ReadingModel.Key, Double> creditedShares,
            Set<ReadingModel.Key> paidKeys,
            Set<ReadingModel.Key> commandedKeys,
            Set<ReadingModel.Key> missingKeys,
            Set<ReadingModel.Key> laterKeys,
            ResultGaps gaps) {}

    /** Exceeds the floating-point error of a sum of shares. */
    private static final double SHARE_TOLERANCE = 1e-9;

    private final EventModel events;
    private final ReadingModel readings;
    private final OverrunModel overruns;
    private final ModelReport report;
    private final Map<Version, String> hashes = new HashMap<>();
    private final Map<Version, Long> firstReadMicros = new LinkedHashMap<>();
    private final Map<Version, Content> contents = new HashMap<>();
    private final Set<String> lostSites = new HashSet<>();

    /** Versions whose rows were read before the loss of their region, and which its replacement has not listed. */
    private final Set<Version> lostVersions = new HashSet<>();

    ResultModel(EventModel events, ReadingModel readings, OverrunModel overruns, ModelReport report) {
        this.overruns = overruns;
        this.events = events;
        this.readings = readings;
        this.report = report;
    }

    /** Checks a list of all versions of {@code chain} against the lists that were read before {@code sentMicros}. */
    public void checkVersions(
            Chain chain, List<? extends PublishedManifest<?>> versions, long sentMicros, long nowMicros) {
        String previousHash = "";
        int previousNumber = 0;
        Set<Version> listed = new HashSet<>();
        for (PublishedManifest<?> published : versions) {
            var version = new Version(chain, published.manifest().version());
            listed.add(version);
            lostVersions.remove(version);
            firstReadMicros.putIfAbsent(version, nowMicros);
            report.checkCase(
                    Promise.P8,
                    hashes.computeIfAbsent(version, _ -> published.hash()).equals(published.hash()),
                    () -> version + " has two contents");
            report.checkCase(
                    Promise.P8,
                    version.number() == previousNumber + 1
                            ? published.manifest().previousHash().equals(previousHash)
                            : version.number() > previousNumber && lostSites.contains(chain.site()),
                    () -> version + " does not name the hash of its predecessor");
            previousHash = published.hash();
            previousNumber = version.number();
        }
        firstReadMicros.forEach((version, readMicros) -> {
            if (version.chain().equals(chain) && readMicros < sentMicros) {
                report.checkCase(Promise.P8, listed.contains(version), () -> version + " has disappeared");
            }
        });
    }

    /** Lets the versions of a lost site disappear. Their numbers must not be used again. */
    public void forgetVersions(String site) {
        lostSites.add(site);
        contents.keySet().stream()
                .filter(version -> version.chain().site().equals(site))
                .forEach(lostVersions::add);
        firstReadMicros.keySet().removeIf(version -> version.chain().site().equals(site));
    }

    public boolean hasRows(RegionalManifest manifest) {
        return contents.containsKey(identifyVersion(manifest));
    }

    /** @param requestedMicros the version holds all that was acknowledged before this time */
    public void checkRows(
            RegionalManifest manifest, ResultResponses.Evidence evidence, long requestedMicros, long nowMicros) {
        Version version = identifyVersion(manifest);
        var content = new Content(
                new LinkedHashSet<>(),
                new LinkedHashMap<>(),
                new HashSet<>(),
                new LinkedHashSet<>(),
                new LinkedHashSet<>(),
                new HashSet<>(),
                new ResultGaps(events, manifest.resolveCell(), manifest.eventId()));
        contents.put(version, content);
        long startMillis = manifest.parameters().windowStart().toEpochMilli();
        long intervalMillis = manifest.parameters().intervalSeconds() * 1000L;
        long intervalCount = (manifest.parameters().windowEnd().toEpochMilli() - startMillis) / intervalMillis;
        EventFacts ramps = requireNonNull(manifest.parameters().event());
        for (int rowIndex = 0; rowIndex < evidence.rows().size(); rowIndex++) {
            Participant device = evidence.rows().get(rowIndex).participant();
            DeviceReadings inputs = evidence.readings().get(rowIndex);
            int settledEnd = device.findSettledEnd(Math.toIntExact(intervalCount));
            if (settledEnd > intervalCount
                    && !readings.mayPrecedeRebuild(new ReadingModel.Key(device.deviceId(), startMillis))) {
                checkOverrun(
                        manifest, device.deviceId(), startMillis + settledEnd * intervalMillis - intervalMillis / 2);
            }
            for (int offset = -ramps.rampInIntervalCount();
                    offset < Math.max(settledEnd, intervalCount + ramps.rampOutIntervalCount()) && device.treated();
                    offset++) {
                var key = new ReadingModel.Key(device.deviceId(), startMillis + offset * intervalMillis);
                content.windowKeys().add(key);
                Range<Long> interval = Range.closedOpen(key.startMillis(), key.startMillis() + intervalMillis);
                if (offset >= 0 && offset < intervalCount && events.isInGap(manifest.eventId(), interval)) {
                    report.checkCase(
                            Promise.P7, isExcluded(device, offset), () -> key + " counts in a gap of " + version);
                }
                if (offset >= 0 && offset < intervalCount) {
                    content.gaps().addInterval(interval, isExcluded(device, offset));
                }
                // The window is rounded outward, so its first and last intervals can be partly outside the event.
                if (offset > 0
                        && offset < intervalCount - 1
                        && !events.mayBeInGap(manifest.eventId(), interval)
                        && isAssignedThroughout(manifest, device, interval)) {
                    content.commandedKeys().add(key);
                }
                if (isExcluded(device, offset)) {
                    continue;
                }
                int inputIndex = Ints.indexOf(inputs.intervalOffsets(), offset);
                if (inputIndex >= 0) {
                    content.creditedShares()
                            .put(key, device.computeShare(offset, offset + 1).computeFraction());
                    if (offset >= 0 && offset < settledEnd) {
                        content.paidKeys().add(key);
                    }
                    int wattHours = inputs.energyWh()[inputIndex];
                    report.checkCase(
                            Promise.P7,
                            readings.isPossibleValue(key, wattHours, requestedMicros, nowMicros),
                            () -> version + " has the wrong energy_wh=" + wattHours + " for " + key);
                } else {
                    content.missingKeys().add(key);
                    if (offset >= intervalCount) {
                        content.laterKeys().add(key);
                    }
                    // A moved device's reading may be in an outbox. The settlement checks it.
                    ReadingModel.Upload upload = readings.getDurableUploads().get(key);
                    report.checkCase(
                            Promise.P7,
                            upload == null
                                    || upload.acknowledgedMicros() >= requestedMicros
                                    || readings.mayHaveMoved(key.deviceId()),
                            () -> version + " lacks the acknowledged reading " + key);
                }
            }
        }
    }

    /** @param middleMillis of the last interval that the row settles */
    private void checkOverrun(RegionalManifest manifest, String deviceId, long middleMillis) {
        long windowEndMillis = manifest.parameters().windowEnd().toEpochMilli();
        report.checkCase(
                Promise.P7,
                overruns.mayOverrun(
                        manifest.resolveCell(),
                        deviceId,
                        manifest.eventId(),
                        manifest.cut().controlIndex(),
                        windowEndMillis,
                        middleMillis),
                () -> "%s settles an overrun of device_id=%s, which had no unconfirmed release at time_ms=%d"
                        .formatted(identifyVersion(manifest), deviceId, middleMillis));
    }

    /** Checks the versions that are paid for, all of which were brought up to date after {@code requestedMicros}. */
    public void checkSettlement(List<RegionalManifest> manifests, long requestedMicros) {
        Map<ReadingModel.Key, Double> shareSums = new HashMap<>();
        Map<ReadingModel.Key, Double> paidShareSums = new HashMap<>();
        Map<Version, Content> settled = new LinkedHashMap<>();
        manifests.stream()
                .filter(this::hasRows)
                .map(ResultModel::identifyVersion)
                .forEach(version -> settled.put(version, requireNonNull(contents.get(version))));
        settled.forEach((version, content) -> {
            content.creditedShares().forEach((key, share) -> {
                double shareSum = shareSums.merge(key, share, Double::sum);
                paidShareSums.merge(key, content.paidKeys().contains(key) ? share : 0, Double::sum);
                report.checkCase(
                        Promise.P7,
                        shareSum <= 1 + SHARE_TOLERANCE,
                        () -> key + " counts in both " + version + " and another version, with share_sum=" + shareSum);
            });
        });
        // A lost version stays the newest (docs/tasks/backup.md), so no later reading enters it. checkRows covers the
        // earlier ones.
        settled.forEach((version, content) -> content.missingKeys()
                .forEach(key -> report.checkCase(
                        Promise.P7,
                        lostVersions.contains(version)
                                || findUpload(key, requestedMicros).isEmpty(),
                        () -> version + " lacks the acknowledged reading " + key)));
        settled.forEach((version, content) -> {
            for (ReadingModel.Key key : content.windowKeys()) {
                if (findUpload(key, requestedMicros)
                                .filter(upload -> version.chain().eventId().equals(upload.eventId()))
                                .isPresent()
                        && !content.gaps().isGap(key.startMillis())
                        && !(lostVersions.contains(version)
                                && content.laterKeys().contains(key))
                        && !readings.mayPrecedeRebuild(key)) {
                    report.checkCase(
                            Promise.P7,
                            shareSums.getOrDefault(key, 0.0) >= 1 - SHARE_TOLERANCE,
                            () -> key + " was curtailed throughout for " + version + ", but has share_sum="
                                    + shareSums.get(key));
                }
            }
        });
        settled.forEach((version, content) -> {
            for (ReadingModel.Key key : content.commandedKeys()) {
                if (findUpload(key, requestedMicros).isPresent() && !readings.mayPrecedeRebuild(key)) {
                    report.checkCase(
                            Promise.P7,
                            paidShareSums.getOrDefault(key, 0.0) >= 1 - SHARE_TOLERANCE,
                            () -> key + " was commanded in the window of " + version
                                    + ", but the events' windows have share_sum=" + paidShareSums.get(key));
                }
            }
        });
    }

    private Optional<ReadingModel.Upload> findUpload(ReadingModel.Key key, long beforeMicros) {
        return Optional.ofNullable(readings.getDurableUploads().get(key))
                .filter(upload -> upload.acknowledgedMicros() < beforeMicros);
    }

    /**
     * Returns whether the last command of {@code device} before the end of {@code interval} is a curtailment, given by its start.
     * A curtailment ends with its occurrence, also while a cell without a quorum can log no release.
     */
    private boolean isAssignedThroughout(RegionalManifest manifest, Participant device, Range<Long> interval) {
        boolean isAssigned = false;
        for (String command : Splitter.on(' ').omitEmptyStrings().split(device.commands())) {
            long timeMillis = Instant.parse(command.substring(command.indexOf('@') + 1, command.indexOf('#')))
                    .toEpochMilli();
            if (timeMillis < interval.upperEndpoint()) {
                isAssigned = command.startsWith("curtail")
                        && timeMillis <= interval.lowerEndpoint()
                        && !events.hasDeliveredGapStart(
                                manifest.resolveCell(),
                                manifest.eventId(),
                                Range.openClosed(timeMillis, interval.lowerEndpoint()));
            }
        }
        return isAssigned;
    }

    private static boolean isExcluded(Participant device, int offset) {
        return device.excludedIntervals().stream().anyMatch(range -> range.start() <= offset && offset < range.end());
    }

    private static Version identifyVersion(RegionalManifest manifest) {
        return new Version(new Chain(manifest.eventId(), manifest.resolveCell()), manifest.version());
    }
}
