package io.gridshed.cli.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.Converters;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.ProgramDefinition;
import io.gridshed.client.operator.ProgramLimits;
import io.gridshed.client.payments.ProgramRate;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gridshed program}. */
@Command(
        name = "program",
        description = "Set the limits and rates of programs, and list them.",
        subcommands = {ProgramCommand.SetLimits.class, ProgramCommand.ListPrograms.class})
public final class ProgramCommand {
    @Command(
            name = "set",
            description =
                    "Define a program, or change its limits and rates. An option that is left out keeps its value.")
    static final class SetLimits extends ChangeCommand {
        @Parameters(paramLabel = "NAME", description = "As in the program column of the device file.")
        private String name = "";

        @Option(
                names = "--max-events-per-season",
                paramLabel = "N",
                description = "The most events that may select one device.")
        private @Nullable Integer maxEventsPerSeason;

        @Option(
                names = "--max-event-duration",
                paramLabel = "DURATION",
                converter = Converters.Seconds.class,
                description = "The longest that one event may use a device.")
        private @Nullable Long maxEventDurationS;

        @Option(
                names = "--min-rest",
                paramLabel = "DURATION",
                converter = Converters.Seconds.class,
                description = "The least time between a device's events.")
        private @Nullable Long minRestS;

        @Option(names = "--season-start", paramLabel = "TIME", description = "Events are counted from this time.")
        private @Nullable String seasonStart;

        @Option(names = "--clear", description = "Remove the limits that are left out.")
        private boolean shouldClear;

        @Mixin
        private RateOptions rateOptions = new RateOptions();

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) {
            var limits = new ProgramLimits(
                    maxEventsPerSeason,
                    maxEventDurationS,
                    minRestS,
                    getTimes().parseTime("--season-start", seasonStart));
            ProgramRate rate = rateOptions.createRate(name, getTimes()).orElse(null);
            if (rate != null) {
                String rateKey =
                        UUID.nameUUIDFromBytes(idempotencyKey.getBytes(UTF_8)).toString();
                OperationResponse response = client.sendChange(
                        rateKey,
                        ApiRequest.createRequest("POST", ProgramRate.PATH).withJson(rate));
                if (response.outcome() != Outcome.ACKNOWLEDGED) {
                    return response;
                }
            }
            return shouldClear
                    ? client.putProgram(idempotencyKey, name, limits)
                    : client.updateProgram(idempotencyKey, name, limits);
        }
    }

    @Command(name = "list", description = "List the programs.")
    static final class ListPrograms extends ListCommand<ProgramDefinition> {
        ListPrograms() {
            super(
                    "/v1/programs",
                    ProgramDefinition.class,
                    "PROGRAM",
                    "MAX_EVENTS",
                    "MAX_DURATION_S",
                    "MIN_REST_S",
                    "SEASON_START");
        }

        @Override
        protected void addRow(TextTable table, ProgramDefinition program) {
            ProgramLimits limits = program.limits();
            table.addRow(
                    program.name(),
                    limits.maxEventsPerSeason(),
                    limits.maxEventDurationS(),
                    limits.minRestS(),
                    limits.seasonStart());
        }
    }
}
