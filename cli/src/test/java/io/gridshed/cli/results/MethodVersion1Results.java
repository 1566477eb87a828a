package io.gridshed.cli.results;

import com.google.common.hash.HashCode;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.gridshed.proto.results.AddPart;
import io.gridshed.proto.results.BeginAttempt;
import io.gridshed.proto.results.PublishVersion;
import io.gridshed.proto.results.RegionResultEntry;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.results.MerkleTree;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultStage;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.settlement.verification.Verifier;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/** Commits a result of method version 1, which the publisher no longer produces. */
final class MethodVersion1Results {
    private static final int PAGE_COUNT = 2;
    private static final VerificationParameters PARAMETERS = new VerificationParameters(
            BaselineMethod.AVERAGE_10,
            SimulatedRegion.START,
            SimulatedRegion.START.plus(Duration.ofHours(2)),
            3600,
            ZoneOffset.UTC,
            List.of(),
            List.of(),
            VerificationParameters.MAX_LOOK_BACK_DAYS,
            5,
            /* methodVersion= */ null,
            /* event= */ null,
            /* source= */ null);

    private MethodVersion1Results() {}

    /** Credits the first two hours of the treated devices to {@code eventId}. */
    static void publishVersion(ResultCluster cluster, SimulatedRegion region, String eventId) {
        long attemptId =
                appendEntry(region, RegionResultEntry.newBuilder().setBeginAttempt(BeginAttempt.getDefaultInstance()));
        InMemoryResult result = InMemoryResult.computeResult(
                PARAMETERS,
                SimulatedRegion.TREATED.stream()
                        .map(index ->
                                Participant.createUnregistered(region.getDeviceId(index), index, "thermostat", 0, true))
                        .toList(),
                (firstIndex, endIndex, range) -> region.readBlock(new ReadingQuery(
                        attemptId,
                        firstIndex,
                        endIndex,
                        PARAMETERS.computeIntervalStart(range.start()).toEpochMilli(),
                        PARAMETERS.computeIntervalStart(range.end()).toEpochMilli())));
        List<HashCode> pageRoots = new ArrayList<>();
        while (pageRoots.size() < PAGE_COUNT) {
            int pageIndex = pageRoots.size();
            List<ResultRow> rows = result.rows().stream()
                    .filter(row -> row.participant().deviceIndex() / Verifier.PAGE_SIZE == pageIndex)
                    .toList();
            byte[] content = Bytes.concat(rows.stream()
                    .map(RowCodec::formatFields)
                    .map(RowCodec::encodeFields)
                    .toArray(byte[][]::new));
            pageRoots.add(
                    MerkleTree.computeRoot(rows.stream().map(RowCodec::hashRow).toList()));
            appendEntry(
                    region,
                    RegionResultEntry.newBuilder()
                            .setAddPart(AddPart.newBuilder()
                                    .setAttemptId(attemptId)
                                    .setPartIndex(pageIndex)
                                    .setRoot(ByteString.copyFrom(
                                            pageRoots.getLast().asBytes()))
                                    .setContent(ResultEncoding.compressBytes(content))));
        }
        var manifest = new RegionalManifest(
                1,
                eventId,
                region.name,
                /* cell= */ null,
                1,
                "",
                ResultStage.PROVISIONAL,
                "The event has ended",
                PARAMETERS.windowEnd(),
                new RegionalManifest.Cut(region.getState().getAppliedIndex(), attemptId),
                PARAMETERS,
                PAGE_COUNT,
                MerkleTree.computeRoot(pageRoots).toString(),
                result.summary().computeTotals(),
                List.of(),
                /* intervals= */ null,
                /* lostPeriod= */ null);
        appendEntry(
                region,
                RegionResultEntry.newBuilder()
                        .setPublishVersion(PublishVersion.newBuilder()
                                .setAttemptId(attemptId)
                                .setEventId(eventId)
                                .setPartCount(PAGE_COUNT)
                                .setManifest(ResultEncoding.signManifest(
                                                manifest,
                                                cluster.directory.getSecrets().readResultsKey(region.name))
                                        .signed()
                                        .toProto())));
    }

    private static long appendEntry(SimulatedRegion region, RegionResultEntry.Builder entry) {
        return region.appendResultEntry(entry);
    }
}
