package io.gridshed.cli.results;

import com.google.common.util.concurrent.RateLimiter;
import io.gridshed.settlement.results.RegionalManifest;
import java.io.PrintWriter;

/** Reports the progress through the pages of a regional version, at its first page and then every five seconds. */
final class PageProgress {
    private static final double REPORTS_PER_SECOND = 0.2;

    private final PrintWriter output;
    private final String activity;
    private final RegionalManifest manifest;
    private final RateLimiter limiter = RateLimiter.create(REPORTS_PER_SECOND);
    private int finishedPageCount;

    PageProgress(PrintWriter output, String activity, RegionalManifest manifest) {
        this.output = output;
        this.activity = activity;
        this.manifest = manifest;
    }

    void finishPage() {
        finishedPageCount++;
        if (limiter.tryAcquire()) {
            output.printf(
                    "%s %s, version %d: page %d of %d%n",
                    activity,
                    manifest.formatQualifiedName(),
                    manifest.version(),
                    finishedPageCount,
                    manifest.pageCount());
        }
    }
}
