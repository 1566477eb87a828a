package io.gridshed.center.service;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.core.center.CenterState;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.Restriction;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds a second spelling that another request has committed between the {@link SpellingCheck} of a file and its last entry.
 * Every import runs it after its commit, so at least the later of two concurrent imports sees both spellings.
 */
final class ConcurrentSpellingCheck {
    private final String columnName;
    private final ToLongFunction<String> computeHash;
    private final Function<DeviceRecord, String> getEnrolledId;
    private final Function<Restriction, List<String>> getExemptIds;
    private final long[] foldedHashes;

    /** @param foldedHashes of the file's identifiers that had no other spelling; this object owns the array */
    ConcurrentSpellingCheck(
            String columnName,
            ToLongFunction<String> computeHash,
            Function<DeviceRecord, String> getEnrolledId,
            Function<Restriction, List<String>> getExemptIds,
            long[] foldedHashes) {
        this.columnName = columnName;
        this.computeHash = computeHash;
        this.getEnrolledId = getEnrolledId;
        this.getExemptIds = getExemptIds;
        this.foldedHashes = foldedHashes;
    }

    /** Describes the first identifier of {@code checks} that has two spellings in the current state. */
    static Optional<String> findConflict(List<ConcurrentSpellingCheck> checks, CenterReplica replica) {
        return checks.stream()
                .filter(check -> check.foldedHashes.length > 0)
                .flatMap(check -> check.findConflict(replica).stream())
                .findFirst();
    }

    private Optional<String> findConflict(CenterReplica replica) {
        Arrays.sort(foldedHashes);
        // By position in foldedHashes: the exact hash of the first spelling, which takes less memory than its text.
        int[] exactHashes = new int[foldedHashes.length];
        return streamIds(replica)
                .filter(id -> {
                    int position = Arrays.binarySearch(foldedHashes, computeHash.applyAsLong(id));
                    int exactHash = id.hashCode() == 0 ? 1 : id.hashCode();
                    if (position >= 0 && exactHashes[position] == 0) {
                        exactHashes[position] = exactHash;
                    }
                    return position >= 0 && exactHashes[position] != exactHash;
                })
                .findFirst()
                .map(id -> describeConflict(computeHash.applyAsLong(id), replica));
    }

    private String describeConflict(long foldedHash, CenterReplica replica) {
        List<String> spellings = streamIds(replica)
                .filter(id -> computeHash.applyAsLong(id) == foldedHash)
                .distinct()
                .toList();
        return ("The file is committed, but a concurrent request used another spelling: %s has the spellings %s."
                        + " An earlier exemption of one does not cover the other. Exempt the enrolled one, or enroll the devices"
                        + " under the exempt one.")
                .formatted(columnName, spellings);
    }

    private Stream<String> streamIds(CenterReplica replica) {
        DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
        return Stream.concat(
                        IntStream.range(0, directory.getDeviceCount())
                                .filter(index ->
                                        !directory.getFinalRegion(index).isEmpty())
                                .mapToObj(index -> getEnrolledId.apply(directory.getRecord(index))),
                        ExemptionService.streamRecordsInForce(replica)
                                .flatMap(record -> getExemptIds.apply(record.getRestriction()).stream()))
                .filter(id -> !id.isEmpty());
    }
}
