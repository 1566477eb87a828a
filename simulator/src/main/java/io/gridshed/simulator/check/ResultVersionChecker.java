package io.gridshed.simulator.check;

import static java.util.Comparator.comparingInt;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.history.ServerFaultRecord;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * P8: a version reads the same every time, names its predecessor's hash, has rows that add up to its total, and never
 * disappears.
 */
final class ResultVersionChecker extends PromiseChecker {
    /** The reads of one listing of an event's versions lie within this time. */
    private static final long LISTING_MICROS = 5 * RunFacts.MICROS_PER_SECOND;

    /** A rebuilt cell derives its version numbers from the clock, and they all exceed this. */
    private static final int MIN_VERSION_AFTER_REBUILD = 1_000_000;

    private final ImmutableListMultimap<ResultVersionKey, ResultRecord> reads;

    ResultVersionChecker(RunFacts facts) {
        super(Promise.P8, facts);
        reads = Multimaps.index(facts.manifests, ResultVersionKey::fromManifest);
    }

    @Override
    void finishRun(DeviceFindings findings) {
        for (ResultVersionKey key : reads.keySet()) {
            ResultRecord first = reads.get(key).getFirst();
            reads.get(key).forEach(read -> checkUnchanged(key, first, read));
            checkChain(key, first);
            checkRowTotal(key, first, findings.shedWattHoursByVersion().get(key.toString()));
            checkRetained(key, first);
        }
    }

    private void checkUnchanged(ResultVersionKey key, ResultRecord first, ResultRecord read) {
        checkCase(
                read.manifestHash().equals(first.manifestHash())
                        && Objects.equals(read.previousManifestHash(), first.previousManifestHash())
                        && read.verifiedShedKilowattHours() == first.verifiedShedKilowattHours()
                        && read.manifest().equals(first.manifest()),
                () -> key + " changed between read_us=" + first.readMicros() + " and read_us=" + read.readMicros());
        JsonNode document = read.manifest().path("signed").path("document");
        if (document.isTextual()) {
            String hash = Hashing.sha256()
                    .hashString(document.textValue(), StandardCharsets.UTF_8)
                    .toString();
            checkCase(hash.equals(read.manifestHash()), () -> key + " has a document that does not match its hash");
        }
    }

    /**
     * A version names the hash of the one before it. If the history has not read that one, the hash must differ from all that
     * it has read. Only a rebuilt site may skip numbers.
     */
    private void checkChain(ResultVersionKey key, ResultRecord manifest) {
        String previousHash = manifest.previousManifestHash();
        List<ResultRecord> earlier = facts.manifests.stream()
                .filter(other -> other.version() < key.version()
                        && ResultVersionKey.fromManifest(other)
                                .withVersion(key.version())
                                .equals(key))
                .sorted(comparingInt(ResultRecord::version))
                .toList();
        boolean wasRebuilt = facts.faults.wasRebuilt(key.site());
        checkCase(
                key.version() < MIN_VERSION_AFTER_REBUILD || wasRebuilt,
                () -> key + " has the number of a rebuilt cell, but the history has no "
                        + ServerFaultRecord.REBUILD_CELL);
        boolean isLinked;
        if (previousHash == null) {
            isLinked = key.version() == 1
                    || (wasRebuilt && key.version() >= MIN_VERSION_AFTER_REBUILD && earlier.isEmpty());
        } else if (!earlier.isEmpty() && earlier.getLast().manifestHash().equals(previousHash)) {
            isLinked = earlier.getLast().version() == key.version() - 1 || wasRebuilt;
        } else {
            isLinked = key.version() > 1
                    && earlier.stream()
                            .noneMatch(other -> other.version() == key.version() - 1
                                    || other.manifestHash().equals(previousHash));
        }
        checkCase(
                isLinked,
                () -> key + " has previous_manifest_hash=" + previousHash + ", which is not its predecessor's hash");
    }

    private void checkRowTotal(ResultVersionKey key, ResultRecord manifest, @Nullable Double totalWattHours) {
        if (totalWattHours != null) {
            checkCase(
                    Math.abs(totalWattHours - manifest.verifiedShedKilowattHours() * 1000) < 0.5,
                    () -> "%s has verified_shed_kwh=%s, but its rows total shed_wh=%s"
                            .formatted(key, manifest.verifiedShedKilowattHours(), totalWattHours));
        }
    }

    private void checkRetained(ResultVersionKey key, ResultRecord first) {
        for (ResultRecord other : facts.manifests) {
            if (!ResultVersionKey.fromManifest(other).withVersion(key.version()).equals(key)) {
                continue;
            }
            Long requestedMicros = other.requestedMicros();
            if (requestedMicros != null && requestedMicros > first.readMicros()) {
                checkCase(
                        other.version() >= key.version(),
                        () -> "a request after the read of " + key + " returned the older version=" + other.version());
            } else if (requestedMicros == null
                    && other.region() == null
                    && other.readMicros() > first.readMicros() + LISTING_MICROS) {
                checkCase(
                        reads.get(key).stream()
                                .anyMatch(read -> Math.abs(read.readMicros() - other.readMicros()) <= LISTING_MICROS),
                        () -> key + " is missing from the listing at read_us=" + other.readMicros());
            }
        }
    }
}
