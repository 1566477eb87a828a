package io.gridshed.cli.results;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.ResultRequest;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.core.results.ResultVersion;
import io.gridshed.core.verification.BaselineMethod;
import java.io.IOException;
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

    @Option(names = "--reason", paramLabel = "TEXT", description = "Recorded in the manifest.")
    private @Nullable String reason;

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        ResultRequest request = new ResultRequest(method == null ? null : method.toString(), reason);
        getErr().println("Verifying event " + eventId + "...");
        ResultVersion version = new ResultsClient(client).requestVersion(eventId, request);
        printResult(version, out -> ShowCommand.printVersion(out, version));
        if (version.staleRegions() != null) {
            getErr().println("NOT RECOMPUTED: regions=" + version.staleRegions() + " keep their earlier version.");
            return ExitStatus.PENDING;
        }
        return version.event().manifest().missingRegions().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.PENDING;
    }
}
