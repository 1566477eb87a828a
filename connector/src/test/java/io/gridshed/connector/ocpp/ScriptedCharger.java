package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.connector.api.FakeCellLink;
import io.gridshed.connector.api.FakeDevice;
import io.gridshed.protocol.message.DeviceType;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A charger whose messages a test writes, with its session and a fake cell, in simulated time. */
final class ScriptedCharger implements SessionRuntime {
    long nowMillis = ChargerFixture.START_MILLIS + 7000;
    final FakeCellLink link = new FakeCellLink(() -> nowMillis);
    final FakeDevice device = link.enrollDevice(ChargerFixture.createProfile("charger", DeviceType.EV_CHARGER), "");

    /** The result of each call whose text contains the key. Any other call is not implemented. */
    final Map<String, String> resultsByCallText = new LinkedHashMap<>();

    /** A call whose text contains this gets no answer. */
    String ignoredCallText;

    final List<String> receivedCalls = new ArrayList<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final OcppVersion version;
    private ChargerSession session;
    private JsonNode lastResult;

    ScriptedCharger(OcppVersion version) {
        this.version = version;
        reconnectCharger();
    }

    void reconnectCharger() {
        tasks.clear();
        session = new ChargerSession(
                new OcppContext(link, OcppSettings.DEFAULTS, 300, new SimpleMeterRegistry()),
                version,
                device.getProfile(),
                this);
    }

    /** Returns the call's result, or null if it has none yet. */
    JsonNode sendCall(String action, String payload) {
        lastResult = null;
        session.receiveText("[2,\"id\",\"%s\",%s]".formatted(action, payload));
        advanceSeconds(0);
        return lastResult;
    }

    void advanceSeconds(int seconds) {
        for (int second = 0; second <= seconds; second++) {
            nowMillis += second == 0 ? 0 : 1000;
            session.advanceSession();
            for (int taskCount = 0; !tasks.isEmpty(); taskCount++) {
                if (taskCount == 10_000) {
                    throw new AssertionError("The session repeats a request without end");
                }
                tasks.remove().run();
            }
        }
    }

    static String formatSample(long timeMillis, long wattHours, String context) {
        return """
                {"timestamp":"%s","sampledValue":[{"value":%d,"context":"%s"}]}""".formatted(OcppJson.formatTime(timeMillis), wattHours, context);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public void sendText(String text) {
        OcppMessage message = OcppMessage.parseText(text);
        if (message instanceof OcppMessage.CallResult result) {
            lastResult = result.payload();
        } else if (message instanceof OcppMessage.Call) {
            receivedCalls.add(text);
            if (ignoredCallText != null && text.contains(ignoredCallText)) {
                return;
            }
            String response = resultsByCallText.entrySet().stream()
                    .filter(entry -> text.contains(entry.getKey()))
                    .findFirst()
                    .map(entry -> "[3,\"%s\",%s]".formatted(message.messageId(), entry.getValue()))
                    .orElse(new OcppMessage.CallError(message.messageId(), "NotImplemented", "").formatText());
            execute(() -> session.receiveText(response));
        }
    }

    @Override
    public void closeConnection() {
        throw new AssertionError("The session has closed the connection");
    }
}
