package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Identifies and configures a charger, after each connect and boot. A refused step is skipped. */
final class ChargerSetup {
    /** Who decides whether a tag may charge. The connector knows no tags. */
    enum TagAuthority {
        UNKNOWN,
        /** The charger accepts its listed tags by itself, so each tag that it asks about is a stranger's. */
        LOCAL_LIST,
        /** The charger asks about its owner's tag too, so every tag is accepted. */
        NONE
    }

    private record SetupStep(OcppRequest request, Consumer<JsonNode> resultHandler) {}

    private final OcppDialect dialect;
    private final int readingIntervalSeconds;
    private final StationOutlets outlets;
    private final ArrayDeque<SetupStep> steps = new ArrayDeque<>();
    private ChargerModel model = ChargerModel.UNKNOWN;
    private RateUnit rateUnit = RateUnit.AMPERES;
    private TagAuthority tagAuthority = TagAuthority.UNKNOWN;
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
        steps.add(new SetupStep(
                new OcppRequest("GetLocalListVersion", OcppJson.createObject()), this::handleListVersion));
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

    TagAuthority getTagAuthority() {
        return tagAuthority;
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

    /** A version of 0 or below means that the list is empty or unsupported. */
    private void handleListVersion(JsonNode result) {
        if (result.path("listVersion").asInt(result.path("versionNumber").asInt()) > 0) {
            steps.addFirst(new SetupStep(dialect.createLocalListEnabledQuery(), this::handleListEnabled));
        } else {
            setTagAuthority(TagAuthority.NONE);
        }
    }

    private void handleListEnabled(JsonNode result) {
        if (dialect.isLocalListEnabled(result)) {
            steps.addFirst(new SetupStep(dialect.createPreAuthorizationChange(), change -> {
                setTagAuthority(
                        dialect.isPreAuthorizationAccepted(change) ? TagAuthority.LOCAL_LIST : TagAuthority.NONE);
            }));
        } else {
            setTagAuthority(TagAuthority.NONE);
        }
    }

    private void setTagAuthority(TagAuthority authority) {
        tagAuthority = authority;
        steps.add(new SetupStep(dialect.createOfflineTagChange(authority == TagAuthority.NONE), _ -> {}));
    }
}
