package io.gridshed.cli.results;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.MethodChangeRequest;
import io.gridshed.client.results.ResultResponses;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.SettlementMethod;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "change-method",
        description = "Settle an event with another method. The next statement adjusts its payments.")
final class ChangeMethodCommand extends OperatorCommand {
    @Parameters(paramLabel = "EVENT_ID")
    private String eventId = "";

    @Mixin
    private final MethodOptions methodOptions = new MethodOptions();

    @Option(
            names = "--reason",
            required = true,
            paramLabel = "TEXT",
            description = "Recorded in the manifest and the audit log.")
    private String reason = "";

    @Option(names = "--confirm", description = "Make the change. Without it, only compare the two methods.")
    private boolean isConfirmed;

    @Override
    protected int runCommand(OperatorClient operatorClient) throws IOException {
        var client = new ResultsClient(operatorClient, getErr()::println);
        SettlementMethod method = methodOptions.resolveMethod(client, eventId);
        var request = new MethodChangeRequest(method.toString(), reason, isConfirmed);
        getErr().println("Computing event " + eventId + " under " + method + "...");
        if (!isConfirmed) {
            ResultResponses.View view = client.computeView(eventId, method);
            printResult(view, out -> ViewCommand.printComparison(out, client.listVersions(eventId), view));
            getOut().flush();
        }
        // The center refuses an unconfirmed request, and says how to confirm it.
        ResultVersion version = client.changeMethod(eventId, request);
        printResult(version, out -> ShowCommand.printVersion(out, version));
        return ExitStatus.SUCCESS;
    }
}
