package io.gridshed.region.results;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import io.gridshed.core.results.EventParticipants;
import io.gridshed.core.results.MerkleTree;
import io.gridshed.core.results.ResultSummary;
import io.gridshed.core.results.RowCodec;
import io.gridshed.core.results.proto.AddPart;
import io.gridshed.core.verification.ControlSums;
import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.ResultRow;
import io.gridshed.core.verification.Verifier;
import io.gridshed.server.results.ResultEncoding;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The content of a version before it is published. It does not depend on the number or the timing of threads. */
record ComputedVersion(List<Page> pages, List<ControlSums> controlSums, ResultSummary summary) {
    /** About 56 MB: the inputs of 10,000 devices in a three-hour event with ten days of 300 s readings. */
    private static final int MAX_CACHED_READING_COUNT = 8_000_000;

    record Page(HashCode root, ByteString content, ResultSummary summary) {}

    static ComputedVersion computeVersion(
            EventParticipants participants,
            StoredReadings readings,
            @Nullable PublishedVersion previous,
            ForkJoinPool workers) {
        Verifier verifier = new Verifier(readings.parameters());
        int pageCount = participants.countPages();
        var cacheBudget = new Semaphore(MAX_CACHED_READING_COUNT);
        var loaders = new PageLoader[pageCount];
        List<ControlSums> controlSums = workers.submit(() -> IntStream.range(0, pageCount)
                        .parallel()
                        .mapToObj(page -> {
                            List<Participant> devices = participants.listParticipants(page, List.of());
                            loaders[page] = new PageLoader(readings, devices, cacheBudget);
                            return verifier.sumControls(devices, loaders[page]);
                        })
                        .reduce(List.of(), ControlSums::mergeSums))
                .join();
        List<Page> pages = workers.submit(() -> IntStream.range(0, pageCount)
                        .parallel()
                        .mapToObj(page -> {
                            List<ResultRow> previousRows = previous == null ? List.of() : previous.readRows(page);
                            List<Participant> devices = participants.listParticipants(page, previousRows);
                            return encodePage(verifier.computeRows(devices, loaders[page], controlSums));
                        })
                        .toList())
                .join();
        ResultSummary summary = new ResultSummary(readings.parameters());
        pages.forEach(page -> summary.addSummary(page.summary));
        return new ComputedVersion(pages, controlSums, summary);
    }

    String computeRowsRoot() {
        return MerkleTree.computeRoot(pages.stream().map(Page::root).toList()).toString();
    }

    List<AddPart> listParts(long attemptId) {
        List<AddPart> parts = new ArrayList<>();
        AddPart.Builder part = AddPart.newBuilder().setAttemptId(attemptId);
        for (Page page : pages) {
            parts.add(part.setPartIndex(parts.size())
                    .setRoot(ByteString.copyFrom(page.root.asBytes()))
                    .setContent(page.content)
                    .build());
        }
        for (ControlSums sums : controlSums) {
            parts.add(part.setPartIndex(parts.size())
                    .clearRoot()
                    .setContent(ResultEncoding.compressJson(sums))
                    .build());
        }
        return parts;
    }

    private static Page encodePage(Verifier.VerifiedPage page) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        List<HashCode> leaves = new ArrayList<>(page.rows().size());
        for (ResultRow row : page.rows()) {
            byte[] encodedRow = RowCodec.encodeFields(RowCodec.formatFields(row));
            content.writeBytes(encodedRow);
            leaves.add(MerkleTree.hashLeaf(encodedRow));
        }
        return new Page(
                MerkleTree.computeRoot(leaves),
                ResultEncoding.compressBytes(content.toByteArray()),
                ResultSummary.summarizePage(page));
    }
}
