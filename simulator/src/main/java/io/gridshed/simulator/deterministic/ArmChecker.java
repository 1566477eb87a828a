package io.gridshed.simulator.deterministic;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.settlement.results.EventParticipants;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.simulator.deterministic.runtime.Invariant;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;

/** Checks that no result would have a control in a treated home. It draws no random number. */
final class ArmChecker {
    private final SimulationContext context;
    private final SimulatedCluster cluster;

    ArmChecker(SimulationContext context, SimulatedCluster cluster) {
        this.context = context;
        this.cluster = cluster;
    }

    void checkEvents() {
        for (String region : cluster.listCells()) {
            CellStateMachine state = cluster.getCellState(region);
            state.getEventHistory().listEvents(0, Long.MAX_VALUE).stream()
                    .filter(event ->
                            !event.isRunning() && !event.selectedDevices().isEmpty())
                    .forEach(event -> checkEvent(event, state.getRegistry()));
        }
    }

    private void checkEvent(CellEvent event, DeviceRegistry registry) {
        EventWindow window = EventWindow.computeWindow(event, SimulationParameters.READING_INTERVAL_SECONDS);
        var parameters = new VerificationParameters(
                BaselineMethod.CONTROL_GROUP,
                Instant.ofEpochMilli(window.startMillis()),
                Instant.ofEpochMilli(window.endMillis()),
                SimulationParameters.READING_INTERVAL_SECONDS,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                /* lookBackDays= */ 0,
                /* minimumControlCount= */ 1);
        ListMultimap<String, Participant> devicesByHomeId = Multimaps.index(
                new EventParticipants(event, List.of(), registry, parameters).listParticipants(0, List.of()),
                Participant::homeId);
        devicesByHomeId.asMap().forEach((homeId, devices) -> {
            if (!homeId.isEmpty() && devices.size() > 1) {
                context.observer()
                        .checkInvariant(
                                Invariant.HOME_IN_ONE_ARM,
                                devices.stream()
                                                .map(Participant::treated)
                                                .distinct()
                                                .count()
                                        == 1,
                                () -> "Arms: home_id=%s has a treated device and a control in event_id=%s"
                                        .formatted(homeId, event.getEventId()));
            }
        });
    }
}
