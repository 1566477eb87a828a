package io.gridshed.cli.readings;

import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.client.readings.ReadingsClient;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code readings} command group. */
@Command(
        name = "readings",
        description = "Import and correct meter readings.",
        subcommands = {ReadingsCommand.Import.class, ReadingsCommand.Correct.class})
public final class ReadingsCommand {
    @Command(name = "import", description = "Add past readings. An interval that has a value keeps it.")
    static final class Import extends ReadingFileCommand {
        @Override
        ReadingFileReport sendFile(ReadingsClient client, ReadingsClient.Upload upload) {
            return client.importReadings(upload);
        }
    }

    @Command(name = "correct", description = "Replace readings. Results that used them get a new version.")
    static final class Correct extends ReadingFileCommand {
        @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Why the readings change.")
        private String reason = "";

        @Option(
                names = "--idempotency-key",
                paramLabel = "KEY",
                description = "Repeating the same file with this key has no further effect. Default: a random key.")
        private String idempotencyKey = UUID.randomUUID().toString();

        @Override
        ReadingFileReport sendFile(ReadingsClient client, ReadingsClient.Upload upload) {
            getErr().println("Idempotency key: " + idempotencyKey);
            return client.correctReadings(upload, reason, idempotencyKey);
        }
    }
}
