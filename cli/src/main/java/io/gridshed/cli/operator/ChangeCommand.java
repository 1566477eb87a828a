package io.gridshed.cli.operator;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.registry.format.EnumNames;
import java.io.IOException;
import java.util.UUID;
import picocli.CommandLine.Option;

/** A command that sends one change under an idempotency key, prints its outcome, and exits with the matching status. */
public abstract class ChangeCommand extends OperatorCommand {
    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description =
                    "Repeating a command with the same key reports its outcome and changes nothing (default: random).")
    private String idempotencyKey = UUID.randomUUID().toString();

    protected abstract OperationResponse sendChange(OperatorClient client, String idempotencyKey) throws IOException;

    protected final String getIdempotencyKey() {
        return idempotencyKey;
    }

    public static int getExitStatus(Outcome outcome) {
        return switch (outcome) {
            case ACKNOWLEDGED -> ExitStatus.SUCCESS;
            case REFUSED -> ExitStatus.FAILURE;
            case PENDING, UNKNOWN -> ExitStatus.PENDING;
        };
    }

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        OperationResponse response = sendChange(client, idempotencyKey);
        printResult(response, out -> {
            EventSummary event = response.event();
            LocalTimes times = getTimes()
                    .selectRegions(event == null ? null : event.sharesMw().keySet());
            String detail = response.detail();
            TextTable.ofFields()
                    .addField("Outcome", response.outcome())
                    .addField("Detail", detail == null ? null : times.localizeMessage(detail))
                    .addField("Event", event == null ? null : event.eventId() + ", revision " + event.revision())
                    .addField("Target (MW)", event == null ? null : event.targetMw())
                    .addField("Start", event == null ? null : event.start())
                    .addField("End", event == null ? null : event.end())
                    .addField("Hard end", event == null ? null : event.hardEnd())
                    .addField("Exemption", response.exemptionId())
                    .addField("Effective at", response.effectiveAt())
                    .addField("In effect in", response.effectiveRegions())
                    .addField("PENDING in", response.pendingRegions())
                    .addField("REFUSED in", response.refusedRegions())
                    .addField("Idempotency key", response.requestId())
                    .printTable(out, times);
        });
        if (getOut().checkError() || System.out.checkError()) {
            getErr().printf(
                            "outcome=%s idempotency_key=%s%n",
                            EnumNames.formatConstant(response.outcome()), idempotencyKey);
        }
        return getExitStatus(response.outcome());
    }
}
