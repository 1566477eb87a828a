package io.gridshed.cli.event;

import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.Approval;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.format.Mappers;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code gridshed event} for requests that need a second person. */
final class ApprovalCommands {
    private static final String ID_DESCRIPTION =
            "The approval's identifier, which the requester got and 'event approvals' lists.";

    private ApprovalCommands() {}

    /** The option with which a requester approves, as a picocli mixin. */
    static final class OverrideOption {
        @Option(
                names = "--emergency-override",
                paramLabel = "REASON",
                description = "Proceed without a second approver. This is audited and raises an alert.")
        private @Nullable String reason;

        /** Repeats the request after its override, so that the answer has the request's own idempotency key. */
        OperationResponse sendRequest(OperatorClient client, Supplier<OperationResponse> request) {
            OperationResponse response = request.get();
            if (reason == null || response.approvalId() == null) {
                return response;
            }
            OperationResponse approval =
                    approveRequest(client, UUID.randomUUID().toString(), response.approvalId(), null);
            if (approval.outcome() == Outcome.REFUSED) {
                throw ProblemType.PENDING.createException("The override of approval_id=%s was refused: %s"
                        .formatted(response.approvalId(), approval.detail()));
            }
            return request.get();
        }

        OperationResponse approveRequest(
                OperatorClient client, String idempotencyKey, String approvalId, @Nullable Double totalMw) {
            return client.sendChange(
                    idempotencyKey,
                    ApiRequest.createRequest("POST", Approval.PATH + "/{}/approve", approvalId)
                            .withJson(new Approval.Request(reason, totalMw)));
        }
    }

    @Command(name = "approve", description = "Approve another person's creation or amend, which then takes effect.")
    static final class Approve extends ChangeCommand {
        @Parameters(paramLabel = "APPROVAL_ID", description = ID_DESCRIPTION)
        private String approvalId = "";

        @Option(
                names = "--total-mw",
                paramLabel = "MW",
                description = "The total of all events that you approve (default: that at the time of the request).")
        private @Nullable Double totalMw;

        @Mixin
        private OverrideOption override = new OverrideOption();

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) {
            return override.approveRequest(client, idempotencyKey, approvalId, totalMw);
        }
    }

    @Command(name = "reject", description = "Reject or withdraw a request that awaits approval.")
    static final class Reject extends ChangeCommand {
        @Parameters(paramLabel = "APPROVAL_ID", description = ID_DESCRIPTION)
        private String approvalId = "";

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) {
            return client.sendChange(
                    idempotencyKey, ApiRequest.createRequest("POST", Approval.PATH + "/{}/reject", approvalId));
        }
    }

    @Command(name = "approvals", description = "List the requests that await approval, and recent overrides.")
    static final class ListApprovals extends ListCommand<Approval> {
        ListApprovals() {
            super(
                    Approval.PATH,
                    Approval.class,
                    "APPROVAL",
                    "EVENT",
                    "REQUESTED_BY",
                    "TOTAL_MW",
                    "EXPIRES",
                    "OVERRIDE",
                    "REQUEST");
        }

        @Override
        protected void addRow(TextTable table, Approval approval) {
            table.addRow(
                    approval.approvalId(),
                    approval.eventId(),
                    approval.requestedBy(),
                    approval.totalMw(),
                    approval.expiresAt(),
                    approval.overrideReason(),
                    approval.creation() == null
                            ? "amend " + Mappers.JSON.valueToTree(approval.amendment())
                            : "create " + Mappers.JSON.valueToTree(approval.creation()));
        }
    }
}
