package io.gridshed.connector.ocpp;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Identifies and configures a charger, after each connect and boot. A refused step is skipped. */
final class ChargerSetup {
    private record SetupStep(OcppRequest request, Consumer<JsonNode> resultHandler) {}

    private final OcppDialect dialect;
    private final int readingIntervalSeconds;
    private final ArrayDeque<SetupStep> steps = new ArrayDeque<>();
    private ChargerModel model = ChargerModel.UNKNOWN;
    private @Nullable RateUnit rateUnit;
    private boolean hasSeveralOutlets;

    ChargerSetup(OcppDialect dialect, int readingIntervalSeconds) {
        this.dialect = dialect;
        this.readingIntervalSeconds = readingIntervalSeconds;
        restartSetup(ChargerModel.UNKNOWN);
        steps.addFirst(new SetupStep(dialect.createModelQuery(), result -> model = dialect.parseModelResult(result)));
    }

    void restartSetup(ChargerModel newModel) {
        model = newModel;
        rateUnit = null;
        steps.clear();
        steps.add(
                new SetupStep(dialect.createRateUnitQuery(), result -> rateUnit = dialect.parseRateUnitResult(result)));
        steps.add(new SetupStep(dialect.createOutletTrigger("MeterValues"), _ -> {}));
        dialect.createConfiguration(readingIntervalSeconds)
                .forEach(request -> steps.add(new SetupStep(request, _ -> {})));
        steps.add(new SetupStep(dialect.createOutletTrigger(dialect.getStateMessage()), _ -> {}));
    }

    boolean trySendStep(CallChannel calls) {
        SetupStep step = steps.poll();
        if (step != null) {
            calls.sendCall(step.request(), step.resultHandler());
        }
        return step != null;
    }

    /** Returns whether the charger has been asked for its model and its rate unit. */
    boolean isIdentified() {
        return rateUnit != null;
    }

    ChargerModel getModel() {
        return model;
    }

    RateUnit getRateUnit() {
        return requireNonNullElse(rateUnit, RateUnit.AMPERES);
    }

    void recordOutlet(int outletNumber) {
        hasSeveralOutlets |= outletNumber > 1;
    }

    /** A profile would limit all outlets, but only the first is metered. */
    boolean hasSeveralOutlets() {
        return hasSeveralOutlets;
    }
}
