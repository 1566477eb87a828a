package io.gridshed.simulator.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.history.ResultRowRecord;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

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
    private final Map<ResultVersionKey, Double> rowTotalsWattHours = new HashMap<>();

    ResultVersionChecker(RunFacts facts) {
        super(Promise.P8, facts);
        reads = Multimaps.index(facts.manifests, ResultVersionKey::fromManifest);
    }

    @Override
    void checkResultRow(ResultRowRecord row) {
        rowTotalsWattHours.merge(
                ResultVersionKey.fromRow(row), Objects.requireNonNullElse(row.shedWattHours(), 0.0), Double::sum);
    }

    @Override
    void finishCheck() {
        for (ResultVersionKey key : reads.keySet()) {
            ResultRecord first = reads.get(key).getFirst();
            reads.get(key).forEach(read -> checkUnchanged(key, first, read));
            checkChain(key, first);
            checkRowTotal(key, first);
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

    private void checkChain(ResultVersionKey key, ResultRecord manifest) {
        String previousHash = manifest.previousManifestHash();
        List<ResultRecord> predecessor = reads.get(key.withVersion(key.version() - 1));
        checkCase(
                predecessor.isEmpty()
                        ? (previousHash == null ? canBeFirstVersion(key, manifest) : key.version() > 1)
                        : predecessor.getFirst().manifestHash().equals(previousHash),
                () -> key + " has previous_manifest_hash=" + previousHash + ", which is not its predecessor's hash");
    }

    private boolean canBeFirstVersion(ResultVersionKey key, ResultRecord manifest) {
        return key.version() == 1
                || (manifest.region() != null
                        && key.version() >= MIN_VERSION_AFTER_REBUILD
                        && reads.keySet().stream()
                                .noneMatch(other -> other.version() < key.version()
                                        && other.withVersion(key.version()).equals(key)));
    }

    private void checkRowTotal(ResultVersionKey key, ResultRecord manifest) {
        Double totalWattHours = rowTotalsWattHours.get(key);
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
