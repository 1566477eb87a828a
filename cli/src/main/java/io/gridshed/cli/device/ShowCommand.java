package io.gridshed.cli.device;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.LocalTimes;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.Exemption;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code gridshed device show}. */
@Command(name = "show", description = "Show a device's enrollment, live state, exemptions and commands.")
final class ShowCommand extends OperatorCommand {
    @Parameters(paramLabel = "DEVICE_ID")
    private String deviceId = "";

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        DeviceDetails device = client.getDevice(deviceId);
        printResult(device, out -> printDevice(device, out, getTimes().selectRegions(List.of(device.region()))));
        return ExitStatus.SUCCESS;
    }

    private static void printDevice(DeviceDetails device, PrintWriter out, LocalTimes times) {
        TextTable fields = TextTable.ofFields()
                .addField("Device", device.deviceId())
                .addField("Enrollment", device.enrollment())
                .addField("Region", device.region())
                .addField("Cell", device.cell())
                .addField("Destination", device.destinationRegion())
                .addField("Destination cell", device.destinationCell())
                .addField("Type", device.deviceType())
                .addField("Rated (kW)", device.ratedKw())
                .addField("Metering", device.metering())
                .addField("Refresh (s)", device.refreshS())
                .addField("Meter range (kW)", device.meterMinKw() + " to " + device.meterMaxKw())
                .addField("Home", device.homeId())
                .addField("Substation", device.substation())
                .addField("Feeder", device.feeder())
                .addField("Program", device.program())
                .addField("Connector", device.connector())
                .addField("Vendor group", device.vendorGroup())
                .addField("Expiry and confirmation by", device.expiryEnforcer())
                .addField("Comfort minimum", device.comfortMin())
                .addField("Comfort maximum", device.comfortMax())
                .addField("Key generation", device.keyGeneration());
        DeviceDetails.Live live = device.live();
        if (live == null) {
            fields.addField("Live state", "unknown: the region is unreachable or has not received the device")
                    .printTable(out, times);
            return;
        }
        fields.addField("State", describeState(device));
        DeviceDetails.Curtailment curtailment = live.curtailment();
        if (curtailment != null) {
            fields.addField("Event", curtailment.eventId())
                    .addField("Action", curtailment.action())
                    .addField("Until", curtailment.until())
                    .addField("Lease expires", live.expiresAt());
        }
        fields.addField("Sequence number", live.epoch() + "." + live.index())
                .addField("Confirmed", live.isConfirmed())
                .addField(
                        "Last heard",
                        live.lastHeard() == null ? "unknown: not since its region's nodes started" : live.lastHeard())
                .addField("Not selectable", live.exclusion())
                .addField("Power (kW)", live.powerKw())
                .addField("Opted out at home", live.isOptedOutLocally())
                .addField("Move effective at", live.effectiveAt())
                .addField("Events this season", live.seasonEventCount())
                .addField("History missing from", live.missingHistoryRegions());
        addExemptions(fields, live.exemptions());
        fields.printTable(out, times);
        if (!live.commands().isEmpty()) {
            out.println();
            var table = new TextTable(List.of("START", "ISSUED", "SEQUENCE", "EVENT", "ACTION", "CAUSE"));
            live.commands()
                    .forEach(command -> table.addRow(
                            command.start(),
                            command.time(),
                            command.epoch() + "." + command.index(),
                            command.eventId(),
                            command.isCurtailment() ? "curtail" : "release",
                            command.cause()));
            table.printTable(out, times);
        }
    }

    static String describeState(DeviceDetails device) {
        DeviceDetails.Live live = device.live();
        if (live == null) {
            return "unknown";
        }
        if (device.enrollment() == DeviceDetails.Enrollment.REMOVED && device.destinationRegion() != null) {
            return "unknown here: moved to " + device.destinationRegion();
        }
        DeviceDetails.Curtailment curtailment = live.curtailment();
        if (curtailment == null) {
            return live.isConfirmed() ? "normal operation" : "not confirmed; no curtailment is commanded";
        }
        if (!live.isConfirmed() && curtailment.phase() != DeviceDetails.Phase.RELEASE_UNCONFIRMED) {
            return "curtailment sent, not confirmed";
        }
        return switch (curtailment.phase()) {
            case SCHEDULED -> "curtailment scheduled";
            case ACTIVE -> "curtailed";
            case RESTORE_WINDOW -> "curtailed, in the restore window";
            case CANCEL_RAMP -> "curtailed, in a cancel ramp";
            case RELEASE_UNCONFIRMED -> "release sent, not confirmed";
        };
    }

    static void addExemptions(TextTable fields, @Nullable List<Exemption> exemptions) {
        if (exemptions == null) {
            fields.addField("Exemptions", "not shown to this role");
            return;
        }
        for (Exemption exemption : exemptions) {
            fields.addField(
                            exemption.kind() == ExemptionKind.OPT_OUT ? "Opt-out" : "Exemption",
                            Stream.of(
                                            exemption.exemptionId(),
                                            exemption.eventId(),
                                            exemption.until(),
                                            exemption.reason())
                                    .filter(Objects::nonNull)
                                    .toList())
                    .addField("  PENDING in", exemption.pendingRegions());
        }
    }
}
