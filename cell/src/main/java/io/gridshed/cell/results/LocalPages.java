package io.gridshed.cell.results;

import io.gridshed.cell.results.ComputedVersion.Page;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.settlement.results.ParticipantPages;
import io.gridshed.settlement.results.ResultSummary;
import io.gridshed.settlement.results.RowEncoder;
import io.gridshed.settlement.verification.ControlSums;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.Verifier;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Computes pages from this voter's replicas, on the calling thread. */
final class LocalPages implements PageSource {
    /** About 56 MB: the inputs of 10,000 devices in a three-hour event with ten days of 300 s readings. */
    private static final int MAX_CACHED_READING_COUNT = 8_000_000;

    private final ParticipantPages participants;
    private final StoredReadings readings;
    private final @Nullable PublishedVersion previous;
    private final Verifier verifier;
    private final Semaphore cacheBudget = new Semaphore(MAX_CACHED_READING_COUNT);
    private final Map<Integer, PageLoader> loadersByPage = new ConcurrentHashMap<>();

    LocalPages(ParticipantPages participants, StoredReadings readings, @Nullable PublishedVersion previous) {
        this.participants = participants;
        this.readings = readings;
        this.previous = previous;
        verifier = new Verifier(readings.parameters());
    }

    int countPages() {
        return participants.countPages();
    }

    ResultSummary createSummary() {
        return new ResultSummary(readings.parameters());
    }

    @Override
    public List<ControlSums> sumControls(int pageIndex) {
        List<Participant> devices = listParticipants(pageIndex);
        var loader = new PageLoader(readings, devices, cacheBudget);
        List<ControlSums> sums = verifier.sumControls(devices, loader);
        loadersByPage.put(pageIndex, loader);
        return sums;
    }

    @Override
    public Page computePage(int pageIndex, List<ControlSums> controlSums) {
        List<Participant> devices = listParticipants(pageIndex);
        PageLoader loader = Objects.requireNonNullElseGet(
                loadersByPage.remove(pageIndex), () -> new PageLoader(readings, devices, cacheBudget));
        Verifier.VerifiedPage page = verifier.computeRows(devices, loader, controlSums);
        RowEncoder.EncodedPage encoded = RowEncoder.encodePage(page.rows());
        return new Page(
                encoded.root(), ResultEncoding.compressBytes(encoded.content()), ResultSummary.summarizePage(page));
    }

    private List<Participant> listParticipants(int pageIndex) {
        return participants.listParticipants(pageIndex, previous == null ? List.of() : previous.readRows(pageIndex));
    }
}
