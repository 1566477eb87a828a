package io.gridshed.simulator.deterministic.model;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The devices' readings: an acknowledged one keeps its value until a correction replaces it. */
public final class ReadingModel {
    /** One interval of one device. */
    public record Key(String deviceId, long startMillis) {}

    /** @param eventId of the event that curtailed the device throughout the interval, or null */
    public record Upload(
            int wattHours,
            long acknowledgedMicros,
            @Nullable String eventId) {}

    /** A log names a device by an index that differs between cells, so this omits the device. */
    private record CommittedValue(long startMillis, int wattHours) {}

    private static final long MAX_REPLY_DELAY_MICROS = 40_000_000;

    private final RegistryModel registry;
    private final Map<Key, Upload> uploads = new LinkedHashMap<>();
    private final Map<Key, Register<Optional<Integer>>> corrections = new HashMap<>();
    private final Set<CommittedValue> committedValues = new HashSet<>();
    private final Set<Key> lostKeys = new HashSet<>();
    private final Map<String, Long> rebuildMicrosByRegion = new HashMap<>();
    private final Map<String, Long> lossMicrosByRegion = new HashMap<>();

    ReadingModel(RegistryModel registry) {
        this.registry = registry;
    }

    public void addUpload(Key key, Upload upload) {
        uploads.put(key, upload);
    }

    /** Records that a replica has applied a reading. */
    public void addCommit(long startMillis, int wattHours) {
        committedValues.add(new CommittedValue(startMillis, wattHours));
    }

    /** Returns false if no log can hold the reading yet. That of a moved device may be in an outbox. */
    public boolean mayBeCommitted(Key key, int wattHours) {
        return mayHaveMoved(key.deviceId())
                || committedValues.contains(new CommittedValue(key.startMillis(), wattHours));
    }

    public void addCorrection(Operation operation, Key key, int wattHours) {
        getCorrections(key).addWrite(operation, Optional.of(wattHours));
    }

    /** Records that the region's cell has lost the readings that it committed from {@code startMicros} on. */
    public void addLoss(String region, long startMicros) {
        lossMicrosByRegion.merge(region, startMicros, Math::min);
        addRebuild(region, Operation.NEVER);
    }

    /** Records that the region's cell was lost, and that its replacement serves from {@code nowMicros}. */
    public void addRebuild(String region, long nowMicros) {
        rebuildMicrosByRegion.put(region, nowMicros);
    }

    /** Returns when the last replacement of a lost cell began to serve, or 0. */
    public long findLastRebuildMicros() {
        return rebuildMicrosByRegion.values().stream()
                .filter(micros -> micros != Operation.NEVER)
                .reduce(0L, Math::max);
    }

    /** Records that a lost cell had stored a reading that a sync carried. */
    public void addLostReading(Key key) {
        lostKeys.add(key);
    }

    public Map<Key, Upload> getUploads() {
        return uploads;
    }

    /** Returns the acknowledged readings that no lost cell may have held. */
    public Map<Key, Upload> getDurableUploads() {
        return Maps.filterEntries(uploads, entry -> !mayBeLost(entry.getKey(), entry.getValue()));
    }

    /** Returns whether a correction of the reading was sent. */
    public boolean mayBeReplaced(Key key) {
        return !getCorrections(key).listWrites().isEmpty();
    }

    /** Returns whether a read within the closed period may return {@code wattHours}. */
    public boolean isPossibleValue(Key key, int wattHours, long fromMicros, long toMicros) {
        Upload upload = uploads.get(key);
        Set<Optional<Integer>> values =
                getCorrections(key).findCommittedValues(mayPrecedeRebuild(key) ? 0 : fromMicros, toMicros);
        return values.contains(Optional.of(wattHours))
                || (values.contains(Optional.empty()) && (upload == null || upload.wattHours() == wattHours));
    }

    /** Returns whether the device may have been moved or removed, after which an outbox may hold its readings. */
    boolean mayHaveMoved(String deviceId) {
        return registry.findRegions(deviceId).size() > 1;
    }

    /** Returns whether a lost cell may have held the commands or corrections of the interval. */
    public boolean mayPrecedeRebuild(Key key) {
        return registry.findCells(key.deviceId()).stream()
                .anyMatch(region -> key.startMillis() * 1000 < rebuildMicrosByRegion.getOrDefault(region, 0L));
    }

    private boolean mayBeLost(Key key, Upload upload) {
        // The gateway that forwarded the reading outlives the lost cell, and reports its commit in any later sync
        // reply.
        if (mayHaveMoved(key.deviceId()) && lostKeys.contains(key)) {
            return true;
        }
        long storedMicros = upload.acknowledgedMicros() - MAX_REPLY_DELAY_MICROS;
        return registry.findCells(key.deviceId()).stream()
                .anyMatch(region -> storedMicros < rebuildMicrosByRegion.getOrDefault(region, 0L)
                        && upload.acknowledgedMicros() >= lossMicrosByRegion.getOrDefault(region, 0L));
    }

    private Register<Optional<Integer>> getCorrections(Key key) {
        return corrections.computeIfAbsent(key, _ -> new Register<>(Optional.empty()));
    }
}
