package io.gridshed.cli.event;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.Converters;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.LocalTimes;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.EventPreview;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.dispatch.CommandedLoad;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gridshed event}. */
@Command(
        name = "event",
        description = "Preview, create, amend, cancel and inspect events.",
        subcommands = {
            EventCommand.Preview.class,
            EventCommand.Create.class,
            EventCommand.Amend.class,
            ApprovalCommands.ListApprovals.class,
            ApprovalCommands.Approve.class,
            ApprovalCommands.Reject.class,
            EventCommand.Cancel.class,
            EventCommand.CancelAll.class,
            EventCommand.ShowStatus.class,
            EventCommand.ListEvents.class
        })
public final class EventCommand {
    private static final String CONFIRM_DESCRIPTION =
            "Accept a target far above capacity, a very long event, or a limit that cannot be met.";

    @Command(name = "preview", description = "Show the capacity, devices and hard end of an event, and create nothing.")
    static final class Preview extends OperatorCommand {
        @Mixin
        private EventOptions options = new EventOptions();

        @Option(names = "--confirm", description = "Show the plan although a limit cannot be met.")
        private boolean isConfirmed;

        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            EventPreview preview = client.previewEvent(options.createRequest(getTimes(), null, null, isConfirmed));
            printResult(preview, out -> EventText.printPreview(preview, out, getTimes()));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "create", description = "Create an event.")
    static final class Create extends ChangeCommand {
        @Mixin
        private EventOptions options = new EventOptions();

        @Option(names = "--event-id", paramLabel = "ID", description = "The event's identifier (default: generated).")
        private @Nullable String eventId;

        @Option(names = "--name", paramLabel = "TEXT", description = "A description for other operators.")
        private @Nullable String name;

        @Mixin
        private ApprovalCommands.OverrideOption override = new ApprovalCommands.OverrideOption();

        @Option(names = "--confirm", description = CONFIRM_DESCRIPTION)
        private boolean isConfirmed;

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) throws IOException {
            EventRequest request = options.createRequest(getTimes(), eventId, name, isConfirmed);
            return override.sendRequest(client, () -> client.createEvent(idempotencyKey, request));
        }
    }

    @Command(
            name = "amend",
            description = "Change the target, steps, times, scope, priority, action or limits of an event.")
    static final class Amend extends ChangeCommand {
        @Parameters(paramLabel = "EVENT_ID")
        private String eventId = "";

        @Option(
                names = "--target-mw",
                paramLabel = "MW",
                description = "The new target; with steps, that of the present or next one.")
        private @Nullable Double targetMw;

        @Option(
                names = "--steps",
                paramLabel = "FILE",
                description = "Replaces the target from the first row on. " + StepFile.DESCRIPTION)
        private @Nullable Path stepsFile;

        @Mixin
        private ScopeOptions scopeOptions = new ScopeOptions();

        @Mixin
        private ShapeOptions shape = new ShapeOptions();

        @Option(
                names = "--all-devices",
                description =
                        "Widens the scope to the whole fleet. The other options of the scope each replace only their own part.")
        private boolean isForAllDevices;

        @Option(names = "--priority", paramLabel = "N", description = "The new priority, 0 to 100.")
        private @Nullable Integer priority;

        @Option(
                names = "--start",
                paramLabel = "TIME",
                description =
                        "The new start of an event that has not begun. The steps move with it, and the end does not.")
        private @Nullable String start;

        @Option(names = "--end", paramLabel = "TIME", description = "The new end.")
        private @Nullable String end;

        @Option(
                names = "--restore-window",
                paramLabel = "DURATION",
                converter = Converters.Seconds.class,
                description = "The new restore window.")
        private @Nullable Long restoreWindowS;

        @Option(
                names = "--command-limit-percent",
                paramLabel = "PERCENT",
                description = "The limit on commanded load, relative to the target (initially "
                        + CommandedLoad.DEFAULT_LIMIT_PERCENT + "). If meters are wrong, the true shed rises with it.")
        private @Nullable Integer commandLimitPercent;

        @Mixin
        private ApprovalCommands.OverrideOption override = new ApprovalCommands.OverrideOption();

        @Option(names = "--confirm", description = CONFIRM_DESCRIPTION)
        private boolean isConfirmed;

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) throws IOException {
            LocalTimes times = getTimes();
            Scope scope = createScope(client);
            EventSummary event = null;
            if (LocalTimes.isLocal(start) || LocalTimes.isLocal(end) || stepsFile != null) {
                event = client.getEventStatus(eventId).event();
                times = times.selectAmendedRegions(event.sharesMw().keySet(), event.scope(), scope);
            }
            Instant startTime = times.parseTime("--start", start, event == null ? null : event.start());
            Instant endTime = startTime == null && event != null
                    ? times.parseAmendedEnd("--end", end, event.start(), event.end())
                    : times.parseTime("--end", end, startTime);

            List<TargetStep> steps = stepsFile == null ? null : StepFile.readSteps(stepsFile, times, event);
            var request = new AmendRequest(
                    targetMw,
                    startTime,
                    endTime,
                    restoreWindowS,
                    commandLimitPercent,
                    isConfirmed,
                    steps,
                    scope,
                    priority,
                    shape.maxReboundMw,
                    shape.maxRampMwPerMinute,
                    shape.setpointOffsetCelsius,
                    shape.cyclingOffPercent,
                    shape.precoolS);
            return override.sendRequest(client, () -> client.amendEvent(idempotencyKey, eventId, request));
        }

        private @Nullable Scope createScope(OperatorClient client) {
            Scope given = scopeOptions.createScope();
            if (isForAllDevices || given.equals(Scope.ALL)) {
                return isForAllDevices ? given : null;
            }
            Scope present = client.getEventStatus(eventId).event().scope();
            return new Scope(
                    given.regions() == null ? present.regions() : given.regions(),
                    given.substations() == null ? present.substations() : given.substations(),
                    given.feeders() == null ? present.feeders() : given.feeders(),
                    given.deviceTypes() == null ? present.deviceTypes() : given.deviceTypes(),
                    given.programs() == null ? present.programs() : given.programs());
        }
    }

    /** The options of both kinds of cancel. */
    abstract static class CancelCommand extends ChangeCommand {
        @Option(
                names = "--ramp",
                paramLabel = "DURATION",
                converter = Converters.Seconds.class,
                description =
                        "Devices return over this time (default: as fast as the ramp limit permits). A ramp over 7 minutes is shortened to that.")
        private @Nullable Long rampS;

        @Option(names = "--immediate", description = "Return all load at once, whatever the ramp limit is.")
        private boolean isImmediate;

        @Option(names = "--reason", paramLabel = "TEXT", description = "Recorded in the audit log.")
        private @Nullable String reason;

        final CancelRequest createRequest() {
            var request = new CancelRequest(rampS, reason, isImmediate ? true : null);
            if (rampS != null && rampS > CancelRequest.MAX_EFFECTIVE_RAMP_S) {
                getErr().printf(
                                "gridshed: --ramp is shortened to %d s, because no lease is renewed after a cancel%n",
                                CancelRequest.MAX_EFFECTIVE_RAMP_S);
            }
            return request;
        }
    }

    @Command(name = "cancel", description = "Cancel an event.")
    static final class Cancel extends CancelCommand {
        @Parameters(paramLabel = "EVENT_ID")
        private String eventId = "";

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) {
            return client.cancelEvent(idempotencyKey, eventId, createRequest());
        }
    }

    @Command(name = "cancel-all", description = "Cancel every scheduled, running and restoring event.")
    static final class CancelAll extends CancelCommand {
        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) {
            return client.cancelAllEvents(idempotencyKey, createRequest());
        }
    }

    @Command(name = "status", description = "Show an event's measured shed and device counts per region.")
    static final class ShowStatus extends OperatorCommand {
        @Parameters(paramLabel = "EVENT_ID")
        private String eventId = "";

        @Option(names = "--rounds", description = "Also list every round. The JSON always has them.")
        private boolean showsRounds;

        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            EventStatus status = client.getEventStatus(eventId);
            printResult(status, out -> {
                LocalTimes times =
                        getTimes().selectRegions(status.event().sharesMw().keySet());
                EventText.printStatus(status, out, times);
                if (showsRounds) {
                    EventText.printRounds(status, out, times);
                }
            });
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "list", description = "List events, newest first.")
    static final class ListEvents extends ListCommand<EventSummary> {
        @Option(names = "--cell", paramLabel = "CELL", description = "With --site: only the events of this cell.")
        private @Nullable String cell;

        ListEvents() {
            super("/v1/events", EventSummary.class, "EVENT", "STATE", "TARGET_MW", "START", "END", "REGIONS", "NAME");
        }

        @Override
        protected ApiRequest addFilters(ApiRequest request) {
            return request.withQuery("cell", cell);
        }

        @Override
        protected void addRow(TextTable table, EventSummary event) {
            ZoneId zone = getTimes().selectRegions(event.sharesMw().keySet()).getOutputZone();
            table.addRow(
                    event.eventId(),
                    event.state(),
                    event.targetMw(),
                    event.start().atZone(zone),
                    event.end().atZone(zone),
                    event.sharesMw().keySet(),
                    event.name());
        }
    }
}
