package io.gridshed.simulator.deterministic;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.common.primitives.Bytes;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.UpgradeStatus;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.readings.ReadingsEntry;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Invariant;
import io.gridshed.simulator.deterministic.runtime.PreviousSchema;
import io.gridshed.simulator.deterministic.runtime.SeededRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Restarts nodes on the other release and finalizes the upgrade, at random instants among the other faults. Until a log is raised, every entry
 * and snapshot must have only the fields of the previous release. A run may end with both releases, or partly finalized.
 */
final class RollingUpgrade {
    private static final byte[] VERSION_7_ENTRY = ClusterVersion.createEntry(ClusterVersion.NEWEST);

    private final SimulationContext context;
    private final SeededRandom random;
    private final SimulatedCluster cluster;
    private final SimulatedOperator operator;
    private final List<SimulatedHome> homes;

    /** Before this time nodes also go back, and {@link #lastServer} keeps every finalization from succeeding. */
    private final long lastDowngradeMicros;

    private final SimulatedServer<?> lastServer;
    private boolean isAnyLogRaised;

    RollingUpgrade(
            SimulationContext context,
            SimulatedCluster cluster,
            SimulatedOperator operator,
            List<SimulatedHome> homes) {
        this.context = context;
        this.cluster = cluster;
        this.operator = operator;
        this.homes = homes;
        random = context.random();
        lastDowngradeMicros =
                context.getNowMicros() + random.nextLong(context.parameters().faultMicros() * 2 / 3);
        lastServer = random.chooseItem(cluster.listServers());
    }

    /** Call this before the servers start. */
    void startUpgrade() {
        double previousFraction = random.nextDouble();
        for (SimulatedServer<?> server : cluster.listServers()) {
            server.host.installRelease(server.equals(lastServer) || random.drawBoolean(previousFraction));
        }
        for (String site : cluster.getConfig().getSiteNames()) {
            List<LogGroup> logs = cluster.getSite(site).getFirst().logs;
            if (site.equals(ClusterConfig.CENTER)) {
                observeLog(logs.getFirst(), CenterEntry.parser());
            } else {
                observeLog(logs.getFirst(), ControlEntry.parser());
                observeLog(logs.getLast(), ReadingsEntry.parser());
            }
        }
        long faultMicros = context.parameters().faultMicros();
        context.repeatDuringFaults(0, faultMicros / (3L * cluster.listServers().size()), this::restartServer);
        context.repeatDuringFaults(0, faultMicros / 15, this::finalizeUpgrade);
        context.repeatDuringFaults(0, faultMicros / 10, () -> checkSnapshot(random.chooseItem(cluster.listServers())));
    }

    /** The center raises a cell that was restored, and a readings log follows its control log. */
    Optional<String> findLaggingLog() {
        int centerVersion = cluster.readCenterState(CenterState::getClusterVersion);
        return cluster.listServers().stream()
                .filter(server -> server.getProgram() instanceof CellProgram cell
                        && (cell.getState().getClusterVersion() < centerVersion
                                || cell.getReadings().getClusterVersion()
                                        < cell.getState().getClusterVersion()))
                .findFirst()
                .map(server -> "a log of node=" + server.host.getId() + " has not been raised");
    }

    private void restartServer() {
        boolean allowsDowngrade = context.getNowMicros() < lastDowngradeMicros;
        boolean isDowngrade = allowsDowngrade && random.drawBoolean(0.3);
        List<SimulatedServer<?>> candidates = cluster.listServers().stream()
                .filter(server -> server.host.hasPreviousRelease() != isDowngrade
                        && !server.isFaulty()
                        && !(allowsDowngrade && server.equals(lastServer)))
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        SimulatedServer<?> server = random.chooseItem(candidates);
        context.observer().writeTrace(() -> server.host.getId() + " changes its release: is_downgrade=" + isDowngrade);
        context.observer().countCase(isDowngrade ? Coverage.NODE_DOWNGRADED : Coverage.NODE_UPGRADED);
        server.cutPower();
        server.host.installRelease(isDowngrade);
        context.scheduleRecovery(300 * EventQueue.MILLISECOND, 3 * EventQueue.SECOND, server::startProcess);
    }

    private void finalizeUpgrade() {
        operator.sendOnce(
                ClusterConfig.CENTER,
                ApiCall.createCall("POST", UpgradeStatus.FINALIZE_PATH),
                operator.createRequestId(),
                response -> {
                    context.observer().countCaseIf(response.isSuccessful(), Coverage.UPGRADE_FINALIZED);
                    context.observer()
                            .countCaseIf(
                                    response.problem() != null
                                            && response.problem().hasType(ProblemType.REFUSED),
                                    Coverage.FINALIZATION_REFUSED);
                });
    }

    private void observeLog(LogGroup log, Parser<? extends Message> parser) {
        var isRaised = new AtomicBoolean();
        log.addCommitListener((content, applied) -> {
            if (Arrays.equals(content, VERSION_7_ENTRY)) {
                isRaised.set(true);
                observeFinalization();
            } else if (!isAnyLogRaised) {
                checkFields(parseMessage(parser, content, "The entry at index=" + applied.index()));
            } else if (isRaised.get()) {
                context.observer()
                        .countCaseIf(
                                Bytes.indexOf(content, ClusterVersion.createEntry(ClusterVersion.PREVIOUS)) == 0,
                                Coverage.VERSION_6_ENTRY_AFTER_FINALIZATION);
            }
        });
    }

    private void observeFinalization() {
        isAnyLogRaised = true;
        context.observer()
                .countCaseIf(
                        homes.stream().anyMatch(SimulatedHome::isCurtailed), Coverage.CURTAILMENT_ACROSS_FINALIZATION);
        context.observer()
                .checkInvariant(
                        Invariant.FINALIZED_WITH_EVERY_NODE,
                        cluster.listServers().stream().noneMatch(server -> server.host.hasPreviousRelease()),
                        () -> "A log has version 7 while a node runs the previous release");
    }

    private void checkSnapshot(SimulatedServer<?> server) {
        if (!isAnyLogRaised) {
            switch (server.getProgram()) {
                case CenterProgram center ->
                    center.readState(CenterState::captureSnapshot).forEach(this::checkFields);
                case CellProgram cell -> cell.getState().captureSnapshot().forEach(this::checkFields);
            }
        }
    }

    private void checkFields(Message message) {
        Set<String> newFields = PreviousSchema.listNewFields(message);
        context.observer()
                .checkInvariant(
                        Invariant.PREVIOUS_FORMAT_KEPT,
                        newFields.isEmpty(),
                        () -> "A log of version 6 has fields=" + newFields + ", which the previous release lacks");
    }
}
