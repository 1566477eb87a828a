package io.gridshed.cli.results;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.MethodChangeRequest;
import io.gridshed.client.results.ResultRequest;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.SettlementMethod;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "request",
        description =
                "Publish a version with all present data, unless the newest has it. Exits 3 if a region is missing or was not recomputed.")
final class RequestCommand extends OperatorCommand {
    @Parameters(paramLabel = "EVENT_ID")
    private String eventId = "";

    @Option(
            names = "--method",
            paramLabel = "NAME",
            description = "Refuse unless the settlement has this method. For another, see 'view' and 'change-method'.")
    private @Nullable BaselineMethod method;

    @Option(
            names = "--source",
            paramLabel = "SOURCE",
            description =
                    "Settle on these meters from now on: ${COMPLETION-CANDIDATES}. A change is audited like 'change-method'.")
    private @Nullable MeterSource source;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Recorded in the manifest.")
    private @Nullable String reason;

    @Override
    protected int runCommand(OperatorClient client) throws IOException {

        getErr().println("Verifying event " + eventId + "...");
        ResultVersion version = requestVersion(new ResultsClient(client, getErr()::println));
        printResult(version, out -> ShowCommand.printVersion(out, version));
        if (version.staleRegions() != null) {
            getErr().println("NOT RECOMPUTED: regions=" + version.staleRegions() + " keep their earlier version.");
            return ExitStatus.PENDING;
        }
        return version.event().manifest().missingRegions().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.PENDING;
    }

    private ResultVersion requestVersion(ResultsClient client) {
        if (source == null && method == null) {
            return client.requestVersion(eventId, new ResultRequest(null, reason));
        }
        List<SettlementMethod> settled = MethodOptions.listSettledMethods(client, eventId);
        SettlementMethod requested = MethodOptions.replaceParts(settled.getFirst(), source, method);
        return source == null || settled.stream().allMatch(regional -> regional.source() == source)
                ? client.requestVersion(
                        eventId, new ResultRequest(method == null ? null : requested.toString(), reason))
                : client.changeMethod(
                        eventId,
                        new MethodChangeRequest(
                                requested.toString(), Objects.requireNonNullElse(reason, "--source " + source), true));
    }
}
