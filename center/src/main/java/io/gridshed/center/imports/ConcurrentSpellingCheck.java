package io.gridshed.center.imports;

import io.gridshed.center.exemptions.ExemptionService;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.files.csv.ColumnMapping.IdentifierRule;
import io.gridshed.registry.device.IdentifierColumn;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds a second spelling that another request has committed between the {@link SpellingCheck} of a file and its last entry.
 * Every import runs it after its commit, so at least the later of two concurrent imports sees both spellings.
 *
 * @param foldedHashes of the file's identifiers that had no other spelling; this object owns the array
 */
@SuppressWarnings("ArrayRecordComponent") // Checks are never compared.
public record ConcurrentSpellingCheck(IdentifierColumn column, IdentifierRule rule, long[] foldedHashes) {
    /** Describes the first identifier of {@code checks} that has two spellings in the current state. */
    public static Optional<String> findConflict(List<ConcurrentSpellingCheck> checks, CenterReplica replica) {
        return checks.stream()
                .filter(check -> check.foldedHashes.length > 0)
                .flatMap(check -> check.findConflict(replica).stream())
                .findFirst();
    }

    private Optional<String> findConflict(CenterReplica replica) {
        // The exact hash of the first spelling takes less memory than its text. It is 0 until one is found.
        var exactHashByFoldedHash = new Long2IntOpenHashMap(foldedHashes, new int[foldedHashes.length]);
        return streamIds(replica, id -> exactHashByFoldedHash.containsKey(rule.computeHash(id)))
                .filter(id -> {
                    int exactHash = id.hashCode() == 0 ? 1 : id.hashCode();
                    int earlierHash = exactHashByFoldedHash.put(rule.computeHash(id), exactHash);
                    return earlierHash != 0 && earlierHash != exactHash;
                })
                .findFirst()
                .map(id -> describeConflict(rule.computeHash(id), replica));
    }

    private String describeConflict(long foldedHash, CenterReplica replica) {
        List<String> spellings = streamIds(replica, id -> rule.computeHash(id) == foldedHash)
                .distinct()
                .toList();
        return ("The file is committed, but a concurrent request used another spelling: %s has the spellings %s."
                        + " An earlier exemption of one does not cover the other. Exempt the enrolled one, or enroll the devices"
                        + " under the exempt one.")
                .formatted(column.getColumnName(), spellings);
    }

    private Stream<String> streamIds(CenterReplica replica, Predicate<String> filter) {
        return Stream.concat(
                replica.readCurrentState(CenterState::getDirectory).findIds(column, /* isEnrolled= */ true, filter),
                ExemptionService.streamRecordsInForce(replica)
                        .flatMap(record -> SpellingCheck.listStatedIds(column, record.getRestriction()).stream())
                        .filter(filter));
    }
}
