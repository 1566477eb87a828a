package io.gridshed.connector.ocpp;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.Directive;
import io.gridshed.connector.api.FakeCellLink;
import io.gridshed.connector.api.FakeDevice;
import io.gridshed.connector.ocpp.simulated.ChargerPlatform;
import io.gridshed.connector.ocpp.simulated.ChargerProfiles;
import io.gridshed.connector.ocpp.simulated.ChargerQuirk;
import io.gridshed.connector.ocpp.simulated.SimulatedCharger;
import io.gridshed.connector.ocpp.simulated.StoredProfile;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.protocol.message.SequenceNumber;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Simulated chargers, their sessions and a fake cell, on one thread and in simulated time. */
final class ChargerFixture {
    static final long START_MILLIS = 1_800_000_000_000L;
    static final int RATED_WATTS = 7200;
    static final int MIN_WATTS = 1440;

    long nowMillis = START_MILLIS + 7000;
    final FakeCellLink link = new FakeCellLink(() -> nowMillis);
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final List<TestCharger> chargers = new ArrayList<>();
    private final OcppVersion version;
    /** For the processes that start from now on. */
    Path cacheDirectory;

    private OcppContext context;
    private long logIndex = 1;

    ChargerFixture(OcppVersion version) {
        this.version = version;
        restartConnector();
    }

    /** Starts a process that has the model with {@code qualifiedQuirks} in its {@code qualified_models}. */
    void restartConnector(ChargerQuirk... qualifiedQuirks) {
        String firmware = "1."
                + Arrays.stream(qualifiedQuirks)
                        .mapToInt(quirk -> 1 << quirk.ordinal())
                        .sum();
        var settings = new OcppSettings(240, 1, List.of(new ChargerModel("Gridshed", "Simulated", firmware)));
        context = new OcppContext(
                link,
                settings,
                300,
                new SimpleMeterRegistry(),
                new ModelQualifications(settings.qualifiedModels(), cacheDirectory));
    }

    TestCharger createCharger(ChargerQuirk... quirks) {
        chargers.add(new TestCharger("charger-" + chargers.size(), Set.of(quirks)));
        return chargers.getLast();
    }

    TestCharger connectCharger(ChargerQuirk... quirks) {
        TestCharger charger = createCharger(quirks);
        charger.openConnection();
        advanceSeconds(3);
        return charger;
    }

    void advanceSeconds(int seconds) {
        runTasks();
        for (int second = 0; second < seconds; second++) {
            nowMillis += 1000;
            chargers.forEach(TestCharger::advanceSecond);
            runTasks();
        }
    }

    private void runTasks() {
        for (int taskCount = 0; !tasks.isEmpty(); taskCount++) {
            assertThat(taskCount).as("tasks at one time").isLessThan(10_000);
            tasks.remove().run();
        }
    }

    private record DelayedText(long dueMillis, Runnable delivery) {}

    final class TestCharger implements ChargerPlatform {
        final FakeDevice device;
        final SimulatedCharger firmware;
        final List<OcppMessage.Call> sentCalls = new ArrayList<>();
        int demandWatts = RATED_WATTS;
        long energyJoules = 3_600_000_000L;
        int registerResolutionWattHours = 1;

        /** The supply voltage as a percentage of the nominal one. It scales the power under a limit. */
        int voltagePercent = 100;

        int standbyWatts;

        /** Whether messages are lost in both directions, without a close. */
        boolean isLinkDown;

        /** How long the session takes to read each of the charger's messages, as in an overloaded process. */
        int uplinkDelaySeconds;

        /** Whether the state {@code Charging} never arrives, as if it were queued behind an unacknowledged sample. */
        boolean isChargingStateBlocked;

        private final ArrayDeque<DelayedText> delayedTexts = new ArrayDeque<>();

        Connection connection;
        private StoredProfile limit;

        TestCharger(String deviceId, Set<ChargerQuirk> quirks) {
            device = link.enrollDevice(createProfile(deviceId, DeviceType.EV_CHARGER), "");
            firmware = new SimulatedCharger(version, quirks, this);
        }

        void openConnection() {
            closeConnection();
            isLinkDown = false;
            connection = new Connection();
            firmware.openConnection(nowMillis);
        }

        void closeConnection() {
            if (connection != null) {
                connection.session.closeSession();
            }
        }

        Directive sendCurtailment(int limitWatts, int leaseSeconds) {
            return sendCurtailment(limitWatts, 0, nowMillis + 1000L * leaseSeconds);
        }

        Directive sendCurtailment(int limitWatts, long startMillis, long endMillis) {
            return sendDirective(new Directive(
                    new SequenceNumber(1, ++logIndex),
                    "E1",
                    new Action.ChargingLimit(limitWatts),
                    ComfortLimit.APPLIANCE_DEFAULT,
                    startMillis,
                    endMillis));
        }

        Directive sendLaterRelease(int delaySeconds) {
            return sendDirective(new Directive(
                    new SequenceNumber(1, ++logIndex),
                    "E1",
                    new Action.ChargingLimit(0),
                    ComfortLimit.APPLIANCE_DEFAULT,
                    0,
                    nowMillis + 1000L * delaySeconds,
                    /* isShortening= */ true));
        }

        Directive sendRelease() {
            return sendDirective(Directive.createRelease(new SequenceNumber(1, ++logIndex), "E1"));
        }

        List<Integer> listSentLimits() {
            return sentCalls.stream()
                    .map(ChargerProfiles::parseProfile)
                    .filter(Objects::nonNull)
                    .map(StoredProfile::limitWatts)
                    .toList();
        }

        @Override
        public long readEnergyWattHours(long timeMillis) {
            return energyJoules / 3600 / registerResolutionWattHours * registerResolutionWattHours;
        }

        @Override
        public int readPowerWatts() {
            return standbyWatts
                    + (limit == null ? demandWatts : Math.min(demandWatts, limit.limitWatts() * voltagePercent / 100));
        }

        @Override
        public void applyLimit(StoredProfile profile) {
            limit = profile;
        }

        @Override
        public void sendText(String text) {
            Connection current = connection;
            if (isChargingStateBlocked && text.contains("\"Charging\"")) {
                var result =
                        new OcppMessage.CallResult(OcppMessage.parseText(text).messageId(), OcppJson.createObject());
                current.transmitMessage(() -> firmware.receiveMessage(result, nowMillis));
                return;
            }
            Runnable delivery = () -> current.transmitMessage(() -> current.session.receiveText(text));
            delayedTexts.add(new DelayedText(nowMillis + 1000L * uplinkDelaySeconds, delivery));
            deliverDueTexts();
        }

        @Override
        public void sendPing() {
            connection.transmitMessage(() -> firmware.receivePong(nowMillis));
        }

        private Directive sendDirective(Directive directive) {
            device.setDirective(directive);
            runTasks();
            return directive;
        }

        private void deliverDueTexts() {
            while (!delayedTexts.isEmpty() && delayedTexts.element().dueMillis() <= nowMillis) {
                delayedTexts.remove().delivery().run();
            }
        }

        private void advanceSecond() {
            deliverDueTexts();
            energyJoules += readPowerWatts();
            firmware.advanceTime(nowMillis);
            if (connection != null) {
                connection.session.advanceSession();
            }
        }

        final class Connection implements SessionRuntime {
            final ChargerSession session = new ChargerSession(context, version, device.getProfile(), this);

            @Override
            public void execute(Runnable task) {
                tasks.add(task);
            }

            @Override
            public long getMonotonicMillis() {
                return nowMillis - 2 * START_MILLIS;
            }

            @Override
            public void sendText(String text) {
                OcppMessage message = OcppMessage.parseText(text);
                if (message instanceof OcppMessage.Call call) {
                    sentCalls.add(call);
                }
                transmitMessage(() -> firmware.receiveMessage(message, nowMillis));
            }

            @Override
            public void closeConnection() {
                connection = null;
                firmware.closeConnection();
            }

            void transmitMessage(Runnable delivery) {
                tasks.add(() -> {
                    if (equals(connection) && !isLinkDown) {
                        delivery.run();
                    }
                });
            }
        }
    }

    static DeviceProfile createProfile(String deviceId, DeviceType type) {
        return new DeviceProfile(deviceId, "north", type, RATED_WATTS, MeteringKind.METERED, 0, "", 0);
    }
}
