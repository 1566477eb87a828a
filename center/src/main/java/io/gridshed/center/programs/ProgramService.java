package io.gridshed.center.programs;

import com.google.common.base.Strings;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.ProgramDefinition;
import io.gridshed.client.operator.ProgramLimits;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.UpdateProgram;
import io.gridshed.server.registry.RegionViews;
import java.time.Instant;
import java.util.Optional;

/** Defines and lists programs. */
public final class ProgramService {
    private final CenterSettings settings;
    private final CenterReplica replica;
    private final RequestRunner runner;

    public ProgramService(CenterSettings settings, CenterReplica replica) {
        this.settings = settings;
        this.replica = replica;
        runner = new RequestRunner(replica);
    }

    /** Creates the program, or replaces all of its limits. */
    public OperationResponse putProgram(Caller caller, String name, ProgramLimits limits) {
        UpdateProgram update = convertLimits(name, limits);
        // An absent limit reads as 0, which means no limit.
        Program program = Program.newBuilder()
                .setName(update.getName())
                .setMaxEventsPerSeason(update.getMaxEventsPerSeason())
                .setMaxEventDurationMillis(update.getMaxEventDurationMillis())
                .setMinRestMillis(update.getMinRestMillis())
                .setSeasonStartMillis(update.getSeasonStartMillis())
                .build();
        Decision decision = runner.commitRequest(
                caller,
                "put_program",
                new ProgramDefinition(name, limits),
                operation -> operation.setPutProgram(program));
        return runner.awaitDelivery(decision, settings.deliveryTimeout());
    }

    /** Creates the program, or changes the limits that are present in {@code limits} and keeps the others. */
    public OperationResponse updateProgram(Caller caller, String name, ProgramLimits limits) {
        UpdateProgram update = convertLimits(name, limits);
        Decision decision = runner.commitRequest(
                caller,
                "update_program",
                new ProgramDefinition(name, limits),
                operation -> operation.setUpdateProgram(update));
        return runner.awaitDelivery(decision, settings.deliveryTimeout());
    }

    /** Lists the programs by name. */
    public Page<ProgramDefinition> listPrograms(PageRequest page) {
        return Page.collectPage(
                replica.readCurrentState(state -> state.getPolicies().listPrograms()).stream()
                        .filter(program -> program.getName().compareTo(Strings.nullToEmpty(page.cursor())) > 0),
                page.limit(),
                Program::getName,
                ProgramService::describeProgram);
    }

    private UpdateProgram convertLimits(String name, ProgramLimits limits) {
        UpdateProgram.Builder update =
                UpdateProgram.newBuilder().setName(ProgramNames.resolveDefinedName(replica, name));
        Optional.ofNullable(limits.maxEventsPerSeason()).ifPresent(update::setMaxEventsPerSeason);
        Optional.ofNullable(limits.maxEventDurationS())
                .ifPresent(seconds -> update.setMaxEventDurationMillis(seconds * 1000));
        Optional.ofNullable(limits.minRestS()).ifPresent(seconds -> update.setMinRestMillis(seconds * 1000));
        Optional.ofNullable(limits.seasonStart()).map(Instant::toEpochMilli).ifPresent(update::setSeasonStartMillis);
        return update.build();
    }

    private static ProgramDefinition describeProgram(Program program) {
        return new ProgramDefinition(
                program.getName(),
                new ProgramLimits(
                        program.getMaxEventsPerSeason() == 0 ? null : program.getMaxEventsPerSeason(),
                        program.getMaxEventDurationMillis() == 0 ? null : program.getMaxEventDurationMillis() / 1000,
                        program.getMinRestMillis() == 0 ? null : program.getMinRestMillis() / 1000,
                        RegionViews.toInstant(program.getSeasonStartMillis())));
    }
}
