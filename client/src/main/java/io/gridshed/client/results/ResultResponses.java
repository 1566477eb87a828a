package io.gridshed.client.results;

import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.RegionalView;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.results.RowChange;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.ResultRow;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON responses of the result routes. Versions are oldest first, and rows are in order of device index. */
public final class ResultResponses {
    public record Versions(List<ResultVersion> versions) {}

    public record RegionalVersions(List<PublishedManifest<RegionalManifest>> versions) {}

    /** The fields mean what they do in {@link io.gridshed.settlement.results.EventManifest} and {@link ResultVersion}. */
    public record View(
            String eventId,
            String method,
            ResultTotals totals,
            List<String> missingRegions,
            @Nullable List<String> missingCells,
            List<RegionalView> regions,
            @Nullable Map<String, ResultTotals> regionTotals) {}

    public record Rows(List<ResultRow> rows) {}

    /** @param readings the inputs of each row */
    public record Evidence(List<ResultRow> rows, List<DeviceReadings> readings) {}

    public record Changes(List<RowChange> changes) {}

    private ResultResponses() {}
}
