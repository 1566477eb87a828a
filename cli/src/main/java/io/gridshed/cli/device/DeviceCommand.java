package io.gridshed.cli.device;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.DeviceListRequest;
import io.gridshed.client.operator.ExemptionImportReport;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code gridshed device}. */
@Command(
        name = "device",
        description = "Enroll, inspect, exempt, move and remove devices.",
        subcommands = {
            ImportCommand.class,
            CredentialsCommand.class,
            ShowCommand.class,
            ListDevicesCommand.class,
            ExportDevicesCommand.class,
            FaultyMetersCommand.class,
            DeviceCommand.Exempt.class,
            DeviceCommand.OptOut.class,
            DeviceCommand.Move.class,
            DeviceCommand.Remove.class,
            DeviceCommand.RevokeKey.class
        })
public final class DeviceCommand {
    /** A change to a list of devices. */
    abstract static class SelectionCommand extends ChangeCommand {
        @Mixin
        DeviceSelection selection = new DeviceSelection();
    }

    /** The options that exemptions and opt-outs share. */
    abstract static class RestrictionCommand extends SelectionCommand {
        @Option(
                names = "--home",
                paramLabel = "HOME_ID",
                description = "Every device of this home, also those enrolled later. May be repeated.")
        private @Nullable List<String> homeIds;

        @Option(
                names = "--reason",
                paramLabel = "TEXT",
                description = "Only the roles call_center and administrator can read it.")
        private @Nullable String reason;

        @Option(names = "--until", paramLabel = "TIME", description = "When it ends (default: never).")
        private @Nullable String until;

        final boolean hasOnlyFile() {
            return homeIds == null && reason == null && until == null && selection.hasOnlyFile();
        }

        final OperationResponse sendRestriction(
                OperatorClient client, String idempotencyKey, ExemptionKind kind, @Nullable String eventId)
                throws IOException {
            List<String> deviceIds = new ArrayList<>();
            List<String> allHomeIds = new ArrayList<>(requireNonNullElse(homeIds, List.of()));
            selection.addRestrictedIds(kind, deviceIds, allHomeIds, getErr());
            Instant end = getTimes().parseTime("--until", until);
            return client.addExemption(
                    idempotencyKey, new ExemptionRequest(kind, deviceIds, allHomeIds, reason, end, eventId));
        }
    }

    @Command(
            name = "exempt",
            description = "Keep devices or homes from being curtailed, for example for a medical need.")
    static final class Exempt extends RestrictionCommand {
        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            Optional<Path> medicalList = hasOnlyFile() ? selection.findMedicalList() : Optional.empty();
            // A region has no import, and --url may name one.
            if (medicalList.isEmpty() || !client.getNode().site().equals(ClusterConfig.CENTER)) {
                return super.runCommand(client);
            }
            ExemptionImportReport report = ExemptionImportCommand.sendFile(
                    client,
                    selection.options.createUpload(ExemptionImportCommand.PATH, medicalList.get(), getIdempotencyKey()),
                    getErr());
            printResult(report, out -> ExemptionImportCommand.printReport(report, out));
            return getExitStatus(requireNonNull(report.outcome()));
        }

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) throws IOException {
            OperationResponse response = sendRestriction(client, idempotencyKey, ExemptionKind.EXEMPTION, null);
            if (response.outcome() == Outcome.REFUSED && selection.hasOnlyFile()) {
                getErr().println(
                                "'exemption import FILE' names the line of a defect, and accepts devices that are not enrolled yet.");
            }
            return response;
        }
    }

    @Command(name = "opt-out", description = "Record a customer's opt-out from one event, or from all.")
    static final class OptOut extends RestrictionCommand {
        @Option(names = "--event", paramLabel = "EVENT_ID", description = "Only from this event.")
        private @Nullable String eventId;

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) throws IOException {
            return sendRestriction(client, idempotencyKey, ExemptionKind.OPT_OUT, eventId);
        }
    }

    @Command(
            name = "move",
            description = "Move devices to another region, with their exemptions, opt-outs and program usage.")
    static final class Move extends SelectionCommand {
        @Option(names = "--to", required = true, paramLabel = "REGION", description = "The destination.")
        private String destinationRegion = "";

        @Option(names = "--feeder", paramLabel = "NAME", description = "Every device of this feeder. May be repeated.")
        private List<String> feeders = new ArrayList<>();

        @Option(
                names = "--substation",
                paramLabel = "NAME",
                description = "Every device of this substation. May be repeated.")
        private List<String> substations = new ArrayList<>();

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) throws IOException {
            return client.moveDevices(
                    idempotencyKey,
                    new MoveRequest(selection.readDeviceIds(), destinationRegion, feeders, substations));
        }
    }

    @Command(
            name = "remove",
            description = "Release and remove devices. Their history stays, and an import enrolls them again.")
    static final class Remove extends SelectionCommand {
        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) throws IOException {
            var request = new DeviceListRequest(selection.readDeviceIds());
            return client.sendChange(
                    idempotencyKey,
                    ApiRequest.createRequest("POST", "/v1/device-removals").withJson(request));
        }
    }

    @Command(
            name = "rotate-key",
            aliases = "revoke-key",
            description = "Revoke the keys of devices. 'device credentials' then exports new ones.")
    static final class RevokeKey extends SelectionCommand {
        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) throws IOException {
            var request = new DeviceListRequest(selection.readDeviceIds());
            return client.sendChange(
                    idempotencyKey,
                    ApiRequest.createRequest("POST", "/v1/key-rotations").withJson(request));
        }
    }
}
