package io.gridshed.region.results;

import com.google.common.hash.HashCode;
import com.google.common.primitives.Bytes;
import io.gridshed.core.results.MerkleTree;
import io.gridshed.core.results.ParticipantPages;
import io.gridshed.core.results.ResultSummary;
import io.gridshed.core.results.RowCodec;
import io.gridshed.core.verification.ControlSums;
import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.Verifier;
import io.gridshed.region.results.ComputedVersion.Page;
import io.gridshed.server.results.ResultEncoding;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes one version on a pool of threads, and hands its pages to one caller in order while later ones are computed. */
final class VersionComputation implements AutoCloseable {
    /** About 56 MB: the inputs of 10,000 devices in a three-hour event with ten days of 300 s readings. */
    private static final int MAX_CACHED_READING_COUNT = 8_000_000;

    private static final int PAGES_PER_CALL = 8;

    private final ParticipantPages participants;
    private final StoredReadings readings;
    private final @Nullable PublishedVersion previous;
    private final ForkJoinPool workers;
    private final Verifier verifier;
    private final ResultSummary summary;
    private final List<HashCode> pageRoots = new ArrayList<>();
    private final Deque<ForkJoinTask<Page>> pageTasks = new ArrayDeque<>();
    private List<ControlSums> controlSums = List.of();

    VersionComputation(
            ParticipantPages participants,
            StoredReadings readings,
            @Nullable PublishedVersion previous,
            ForkJoinPool workers) {
        this.participants = participants;
        this.readings = readings;
        this.previous = previous;
        this.workers = workers;
        verifier = new Verifier(readings.parameters());
        summary = new ResultSummary(readings.parameters());
    }

    boolean hasMorePages() {
        return pageRoots.size() < participants.countPages();
    }

    /** Waits for the next few pages. The first call starts the computation. */
    List<Page> takePages() {
        if (pageRoots.isEmpty()) {
            startPages();
        }
        List<Page> pages = new ArrayList<>();
        while (pages.size() < PAGES_PER_CALL && !pageTasks.isEmpty()) {
            Page page = pageTasks.removeFirst().join();
            pages.add(page);
            pageRoots.add(page.root());
            summary.addSummary(page.summary());
        }
        return pages;
    }

    /** Call it after the last page. */
    ComputedVersion getVersion() {
        return new ComputedVersion(pageRoots, controlSums, summary);
    }

    /** Cancels the pages that were not taken. */
    @Override
    public void close() {
        pageTasks.forEach(task -> task.cancel(false));
    }

    /** Every row depends on the sums of all controls, so those take a whole pass first. */
    private void startPages() {
        var cacheBudget = new Semaphore(MAX_CACHED_READING_COUNT);
        var loaders = new PageLoader[participants.countPages()];
        controlSums = workers.submit(() -> IntStream.range(0, loaders.length)
                        .parallel()
                        .mapToObj(page -> {
                            List<Participant> devices = listParticipants(page);
                            loaders[page] = new PageLoader(readings, devices, cacheBudget);
                            return verifier.sumControls(devices, loaders[page]);
                        })
                        .reduce(List.of(), ControlSums::mergeSums))
                .join();
        IntStream.range(0, loaders.length)
                .forEach(page -> pageTasks.add(workers.submit(() -> computePage(page, loaders[page]))));
    }

    private List<Participant> listParticipants(int pageIndex) {
        return participants.listParticipants(pageIndex, previous == null ? List.of() : previous.readRows(pageIndex));
    }

    private Page computePage(int pageIndex, PageLoader loader) {
        Verifier.VerifiedPage page = verifier.computeRows(listParticipants(pageIndex), loader, controlSums);
        var encodedRows = new byte[page.rows().size()][];
        List<HashCode> leaves = new ArrayList<>(encodedRows.length);
        for (int row = 0; row < encodedRows.length; row++) {
            encodedRows[row] =
                    RowCodec.encodeFields(RowCodec.formatFields(page.rows().get(row)));
            leaves.add(MerkleTree.hashLeaf(encodedRows[row]));
        }
        return new Page(
                MerkleTree.computeRoot(leaves),
                ResultEncoding.compressBytes(Bytes.concat(encodedRows)),
                ResultSummary.summarizePage(page));
    }
}
