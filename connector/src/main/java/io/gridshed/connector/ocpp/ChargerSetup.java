package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Identifies and configures a charger, after each connect and boot. A refused step is skipped. */
final class ChargerSetup {
    private record SetupStep(OcppRequest request, Consumer<JsonNode> resultHandler) {}

    private final OcppDialect dialect;
    private final int readingIntervalSeconds;
    private final StationOutlets outlets;
    private final ArrayDeque<SetupStep> steps = new ArrayDeque<>();
    private ChargerModel model = ChargerModel.UNKNOWN;
    private RateUnit rateUnit = RateUnit.AMPERES;
    private boolean isIdentified;
    private boolean isStateAnnounced;

    ChargerSetup(OcppDialect dialect, int readingIntervalSeconds, StationOutlets outlets) {
        this.outlets = outlets;
        this.dialect = dialect;
        this.readingIntervalSeconds = readingIntervalSeconds;
        restartSetup(ChargerModel.UNKNOWN);
        steps.addFirst(new SetupStep(dialect.createModelQuery(), result -> model = dialect.parseModelResult(result)));
    }

    void restartSetup(ChargerModel newModel) {
        model = newModel;
        isIdentified = false;
        steps.clear();
        steps.add(new SetupStep(
                dialect.createOutletCountQuery(),
                result -> outlets.recordQueryResult(dialect.hasSecondOutlet(result))));
        steps.add(
                new SetupStep(dialect.createRateUnitQuery(), result -> rateUnit = dialect.parseRateUnitResult(result)));
        steps.add(new SetupStep(dialect.createOutletTrigger(dialect.getStateMessage()), result -> {
            isIdentified = true;
            isStateAnnounced = result.path("status").asText().equals("Accepted");
        }));
        steps.add(new SetupStep(dialect.createOutletTrigger("MeterValues"), _ -> {}));
        dialect.createConfiguration(readingIntervalSeconds)
                .forEach(request -> steps.add(new SetupStep(request, _ -> {})));
    }

    boolean trySendStep(CallChannel calls) {
        SetupStep step = steps.poll();
        if (step != null) {
            calls.sendCall(step.request(), step.resultHandler());
        }
        return step != null;
    }

    /** Returns whether the charger has been asked for its model, outlets, rate unit and state. */
    boolean isIdentified() {
        return isIdentified;
    }

    ChargerModel getModel() {
        return model;
    }

    RateUnit getRateUnit() {
        return rateUnit;
    }

    boolean hasSeveralOutlets() {
        return outlets.hasSeveralOutlets();
    }

    /** Returns whether the charger has agreed to send its state. In 2.0.1 it does so only within a transaction. */
    boolean isStateAnnounced() {
        return isStateAnnounced;
    }
}
