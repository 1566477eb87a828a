package io.gridshed.cell.results;

import com.google.common.hash.HashCode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.cell.results.ComputedVersion.Page;
import io.gridshed.server.node.BackgroundWorkers;
import io.gridshed.settlement.results.ResultSummary;
import io.gridshed.settlement.verification.ControlSums;
import java.util.ArrayList;
import java.util.List;

/** Computes one version on a pool of threads and on peers, and hands its pages to one caller in order while later ones are computed. */
final class VersionComputation implements AutoCloseable {

    private final LocalPages local;
    private final BackgroundWorkers workers;
    private final List<? extends PageSource> peers;
    private final ResultSummary summary;
    private final List<HashCode> pageRoots = new ArrayList<>();
    private final PagePass<Page> rowPass;
    private List<ControlSums> controlSums = List.of();

    VersionComputation(LocalPages local, BackgroundWorkers workers, List<? extends PageSource> peers) {
        this.local = local;
        this.workers = workers;
        this.peers = peers;
        summary = local.createSummary();
        rowPass = new PagePass<>(local.countPages(), (source, pageIndex) -> source.computePage(pageIndex, controlSums));
    }

    /**
     * Runs the first pass, since every row depends on the sums of all controls, and starts the second. Returns those sums.
     *
     * @param pageListener runs after each page
     */
    @CanIgnoreReturnValue
    List<ControlSums> sumControls(Runnable pageListener) {
        try (var pass = new PagePass<>(local.countPages(), PageSource::sumControls)) {
            pass.startPass(local, workers, peers);
            for (int pageIndex = 0; pageIndex < local.countPages(); pageIndex++) {
                controlSums = ControlSums.mergeSums(controlSums, pass.takeResult(pageIndex));
                pageListener.run();
            }
        }
        rowPass.startPass(local, workers, peers);
        return controlSums;
    }

    /** Waits for the next page. */
    Page takePage() {
        Page page = rowPass.takeResult(pageRoots.size());
        pageRoots.add(page.root());
        summary.addSummary(page.summary());
        return page;
    }

    /** Call it after the last page. */
    ComputedVersion getVersion() {
        return new ComputedVersion(pageRoots, controlSums, summary);
    }

    /** Cancels the pages that were not taken. */
    @Override
    public void close() {
        rowPass.close();
    }
}
