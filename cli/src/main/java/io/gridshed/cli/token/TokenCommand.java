package io.gridshed.cli.token;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.auth.Role;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.TokenDetails;
import io.gridshed.client.operator.TokenRequest;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gridshed token}. */
@Command(
        name = "token",
        description = "Issue, list and revoke bearer tokens.",
        subcommands = {TokenCommand.Create.class, TokenCommand.ListTokens.class, TokenCommand.Revoke.class})
public final class TokenCommand {
    @Command(
            name = "create",
            description = "Issue a token, and print it alone on standard output. It is shown only once.")
    static final class Create extends OperatorCommand {
        @Parameters(paramLabel = "PRINCIPAL", description = "The person or system that the audit log will record.")
        private String principal = "";

        @Option(
                names = "--role",
                required = true,
                paramLabel = "ROLE",
                description = "One of ${COMPLETION-CANDIDATES}.")
        private Role role = Role.VIEWER;

        @Option(names = "--expires", paramLabel = "TIME", description = "When the token expires (default: never).")
        private @Nullable String expiresAt;

        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            TokenDetails token = client.issueToken(
                    UUID.randomUUID().toString(),
                    new TokenRequest(principal, role, getTimes().parseTime("--expires", expiresAt)));
            getErr().println("Issued token_id=%s to %s with role=%s".formatted(token.tokenId(), principal, role));
            printResult(token, out -> out.println(token.token()));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "list", description = "List the tokens, without their secrets.")
    static final class ListTokens extends ListCommand<TokenDetails> {
        ListTokens() {
            super("/v1/tokens", TokenDetails.class, "TOKEN_ID", "PRINCIPAL", "ROLE", "EXPIRES", "REVOKED");
        }

        @Override
        protected void addRow(TextTable table, TokenDetails token) {
            table.addRow(token.tokenId(), token.principal(), token.role(), token.expiresAt(), token.isRevoked());
        }
    }

    @Command(name = "revoke", description = "Revoke a token at the center and in every region.")
    static final class Revoke extends ChangeCommand {
        @Parameters(paramLabel = "TOKEN_ID")
        private String tokenId = "";

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) {
            return client.sendChange(idempotencyKey, ApiRequest.createRequest("DELETE", "/v1/tokens/{}", tokenId));
        }
    }
}
