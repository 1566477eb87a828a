package io.gridshed.cli.device;

import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.files.readings.FaultyMeter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code gridshed device faulty-meters}. */
@Command(name = "faulty-meters", description = "List the devices whose readings or power show a meter fault.")
final class FaultyMetersCommand extends ListCommand<FaultyMeter> {
    @Option(names = "--owner-region", paramLabel = "REGION", description = "List only the devices of this region.")
    private @Nullable String region;

    FaultyMetersCommand() {
        super(FaultyMeter.PATH, FaultyMeter.class, "DEVICE", "REGION", "DIAGNOSIS", "DISQUALIFIED");
    }

    @Override
    protected ApiRequest addFilters(ApiRequest request) {
        return request.withQuery("region", region);
    }

    @Override
    protected void addRow(TextTable table, FaultyMeter meter) {
        table.addRow(meter.deviceId(), meter.region(), meter.diagnosis(), meter.isDisqualified());
    }
}
