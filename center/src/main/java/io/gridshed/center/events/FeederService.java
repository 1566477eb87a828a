package io.gridshed.center.events;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.FeederLimit;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.Unit;
import io.gridshed.files.format.Checks;
import io.gridshed.proto.center.Decision;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.server.registry.RegionViews;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Imports and lists the rebound limits of feeders. */
public record FeederService(CenterSettings settings, CenterReplica replica) {
    private static final int MAX_ROW_COUNT = 25_000;
    private static final double MIN_LIMIT_MW = 0.001;

    /** No feeder carries this much, so a higher value is in kilowatts. */
    private static final double MAX_LIMIT_MW = 1000;

    /** Sets the limits of the feeders in the file, and keeps all others. */
    public OperationResponse importLimits(FileUpload upload) throws IOException {
        FileUpload.Options options = upload.getOptions();
        Map<String, Long> limits = readLimits(upload);
        if (options.isDryRun()) {
            return OperationResponse.createDryRun(
                    options.caller().requestId(),
                    "Dry run: the file has " + limits.size() + " valid rows, and nothing was changed");
        }
        var runner = new RequestRunner(replica);
        Decision decision = runner.commitRequest(
                options.caller(),
                "import_feeder_limits",
                List.of(
                        options.fileName(),
                        Maps.transformValues(limits, watts -> RegionViews.toMegawatts(watts.longValue()))),
                operation -> operation.getPutFeederLimitsBuilder().putAllMaxReboundWatts(limits));
        return runner.awaitDelivery(decision, settings.deliveryTimeout());
    }

    public Page<FeederLimit> listLimits(PageRequest page) {
        return Page.collectPage(
                replica
                        .readCurrentState(state -> state.getPolicies().getFeederLimits())
                        .tailMap(Strings.nullToEmpty(page.cursor()), false)
                        .entrySet()
                        .stream(),
                page.limit(),
                Map.Entry::getKey,
                limit -> new FeederLimit(
                        limit.getKey(), RegionViews.toMegawatts(limit.getValue().longValue())));
    }

    private Map<String, Long> readLimits(FileUpload upload) throws IOException {
        Map<String, Long> limits = new TreeMap<>();
        Map<String, Long> lineNumbers = new LinkedHashMap<>();
        CsvReader reader = upload.openReader(List.of("feeder", "max_rebound_mw"));
        Column feederColumn = reader.getColumn("feeder");
        Column limitColumn = reader.getColumn("max_rebound_mw");
        while (reader.nextRow()) {
            if (limits.size() == MAX_ROW_COUNT) {
                throw reader.createError("a file may have at most " + MAX_ROW_COUNT + " feeders");
            }
            String feeder = Checks.normalizeName(feederColumn.getText());
            if (!DeviceIdTable.isValidId(feeder)) {
                throw feederColumn.createError("must have 1 to " + DeviceIdTable.MAX_ID_BYTES + " bytes");
            }
            long watts = readLimitWatts(limitColumn);
            lineNumbers.putIfAbsent(feeder, reader.getLineNumber());
            if (limits.computeIfAbsent(feeder, _ -> watts) != watts) {
                throw feederColumn.createError("has another limit on line " + lineNumbers.get(feeder));
            }
        }
        if (limits.isEmpty()) {
            throw reader.createError("the file has no feeder");
        }
        // A limit under a misspelled name would protect nothing.
        Set<String> limited = replica.readCurrentState(
                        state -> state.getPolicies().getFeederLimits())
                .keySet();
        List<String> unknown = replica.readState(CenterState::getDirectory)
                .matchLabels(DeviceField.FEEDER, Sets.difference(lineNumbers.keySet(), limited))
                .unknownLabels();
        if (!unknown.isEmpty()) {
            throw reader.createError(
                    lineNumbers.getOrDefault(unknown.getFirst(), 0L),
                    "no enrolled device has feeder='%s'; the file has %d such feeders"
                            .formatted(unknown.getFirst(), unknown.size()));
        }
        return limits;
    }

    /** Returns 0 for "none", which removes a limit. */
    private static long readLimitWatts(Column column) {
        if (Ascii.equalsIgnoreCase(column.getRawText().strip(), "none")) {
            return 0;
        }
        double limitMw = column.getQuantity(Unit.MW);
        if (!(limitMw >= MIN_LIMIT_MW && limitMw <= MAX_LIMIT_MW)) {
            throw column.createError("must be from 0.001 to 1000 MW, or none");
        }
        return RegionViews.toWatts(limitMw);
    }
}
