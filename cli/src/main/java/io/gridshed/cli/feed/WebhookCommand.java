package io.gridshed.cli.feed;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.feed.Webhook;
import io.gridshed.client.feed.WebhookRequest;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code gridshed webhook}. */
@Command(
        name = "webhook",
        description = "Set the receivers of the change feed.",
        subcommands = {
            WebhookCommand.SetWebhook.class,
            WebhookCommand.ListWebhooks.class,
            WebhookCommand.RemoveWebhook.class
        })
public final class WebhookCommand {
    @Command(
            name = "set",
            description =
                    "Create a webhook for all later changes, or change its address. Prints the secret that signs its requests.")
    static final class SetWebhook extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "NAME")
        private String name = "";

        @Parameters(index = "1", paramLabel = "URL")
        private String url = "";

        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            Webhook webhook = client.sendRequest(
                    ApiRequest.createRequest("PUT", Webhook.PATH, name)
                            .withJson(new WebhookRequest(url))
                            .withIdempotencyKey(UUID.randomUUID().toString()),
                    Webhook.class);
            printResult(
                    webhook,
                    out -> TextTable.ofFields()
                            .addField("Webhook", webhook.name())
                            .addField("URL", webhook.url())
                            .addField("Secret", webhook.secret())
                            .printTable(out));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "list", description = "List the webhooks, with the state of their deliveries.")
    static final class ListWebhooks extends ListCommand<Webhook> {
        ListWebhooks() {
            super(Webhook.LIST_PATH, Webhook.class, "WEBHOOK", "URL", "PENDING_SINCE", "LAST_ERROR");
        }

        @Override
        protected void addRow(TextTable table, Webhook webhook) {
            table.addRow(webhook.name(), webhook.url(), webhook.pendingSince(), webhook.lastError());
        }
    }

    @Command(name = "remove", description = "Remove a webhook, with its undelivered changes.")
    static final class RemoveWebhook extends ChangeCommand {
        @Parameters(paramLabel = "NAME")
        private String name = "";

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) {
            return client.sendChange(idempotencyKey, ApiRequest.createRequest("DELETE", Webhook.PATH, name));
        }
    }
}
