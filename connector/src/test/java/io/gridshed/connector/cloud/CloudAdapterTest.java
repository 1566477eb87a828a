package io.gridshed.connector.cloud;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.Directive;
import io.gridshed.connector.api.FakeCellLink;
import io.gridshed.connector.api.FakeDevice;
import io.gridshed.connector.cloud.FakeVendor.Outcome;
import io.gridshed.connector.cloud.VendorApi.BatchCommand;
import io.gridshed.connector.cloud.VendorApi.DeviceState;
import io.gridshed.connector.cloud.VendorApi.Target;
import io.gridshed.connector.cloud.VendorApi.UsageRange;
import io.gridshed.connector.cloud.VendorApi.UsageSeries;
import io.gridshed.connector.vendor.Schedule;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the adapter's steps in simulated time, at 10 requests per second. */
class CloudAdapterTest {
    private static final long ORIGIN_MILLIS = 1_800_000_000_000L;
    private static final int BATCH_SIZE = 50;
    private static final Action.Curtailment ACTION = new Action.SetpointOffset(20);

    private long nowMillis = ORIGIN_MILLIS;
    private long logIndex = 1;
    private final FakeCellLink link = new FakeCellLink(() -> nowMillis);
    private final FakeVendor vendor = new FakeVendor();
    private final List<FakeDevice> devices = new ArrayList<>();
    private UsageCollector usage;
    private CommandReconciler commands;

    @BeforeEach
    void restartProcess() {
        usage = new UsageCollector(link, vendor, BATCH_SIZE, 300);
        commands = new CommandReconciler(link, vendor, BATCH_SIZE, () -> nowMillis, usage);
        devices.forEach(device -> commands.attachDevice(device.getProfile()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", \"is_opted_out\": null"})
    void endsNoOptOutWithoutAValue(String field) throws IOException {
        enrollDevices(1, null);
        vendor.putState(new DeviceState("d0", null, true, true, null, true));
        runFor(5);

        vendor.putState(HttpVendorApi.MAPPER.readValue(
                "{\"device_id\": \"d0\", \"is_online\": true" + field + "}", DeviceState.class));
        runFor(5);
        assertThat(devices.getFirst().isOptedOut).isTrue();

        vendor.putState(new DeviceState("d0", null, true, false, null, true));
        runFor(5);
        assertThat(devices.getFirst().isOptedOut).isFalse();
    }

    @Test
    void batchesLeasesByMinuteAndNeverExtendsOne() {
        enrollDevices(300, null);
        for (int i = 0; i < 300; i++) {
            curtailDevice(i, 600 + i);
        }
        runFor(5);

        assertThat(vendor.receivedCommands)
                .hasSizeLessThanOrEqualTo(12)
                .allMatch(command -> command.targets().size() <= BATCH_SIZE);
        for (int i = 0; i < 300; i++) {
            assertThat(getDirective(i).endMillis() - vendor.getSchedule("d" + i).endMillis())
                    .isBetween(0L, 59_999L);
            assertThat(isConfirmed(i)).isTrue();
        }
    }

    @Test
    void doesNotRepeatARequestWhoseResponseWasLost() {
        enrollDevices(1, null);
        vendor.nextOutcomes.add(Outcome.RESPONSE_LOST);
        curtailDevice(0, 600);
        runFor(10);

        assertThat(vendor.receivedCommands).hasSize(1);
        assertThat(isConfirmed(0)).isTrue();
    }

    @Test
    void releasesACurtailmentThatTheVendorProcessesAfterItsCancel() {
        enrollDevices(1, null);
        vendor.nextOutcomes.add(Outcome.DELAYED);
        curtailDevice(0, 600);
        runUntilCommandCount(1);
        releaseDevice(0);
        runFor(20);
        assertThat(isConfirmed(0)).isFalse();

        vendor.processDelayedCommands();
        runFor(3);
        assertThat(vendor.getSchedule("d0")).isNull();

        runFor(10);
        assertThat(isConfirmed(0)).isTrue();
    }

    @Test
    void sendsNoCurtailmentThatWasCancelledDuringAnOutage() {
        enrollDevices(2, null);
        curtailDevice(0, 900);
        runFor(5);
        vendor.isDown = true;
        curtailDevice(1, 900);
        runFor(100);
        releaseDevice(0);
        releaseDevice(1);
        runFor(200);
        assertThat(devices).noneMatch(device -> device.isReachable);
        assertThat(isConfirmed(0)).isFalse();

        vendor.receivedCommands.clear();
        vendor.isDown = false;
        runFor(5);

        assertThat(vendor.receivedCommands)
                .singleElement()
                .extracting(BatchCommand::schedule)
                .isNull();
        assertThat(isConfirmed(0) && isConfirmed(1)).isTrue();
        assertThat(devices).allMatch(device -> device.isReachable);
    }

    @Test
    void sendsReleasesButNoCurtailmentWithoutTheCell() {
        enrollDevices(2, null);
        curtailDevice(0, 600);
        runFor(5);
        releaseDevice(0);
        curtailDevice(1, 600);
        link.setAvailable(false);
        runFor(10);

        assertThat(vendor.getSchedule("d0")).isNull();
        assertThat(vendor.getSchedule("d1")).isNull();
    }

    @Test
    void confirmsNothingThatAnOfflineDeviceHasNotApplied() {
        enrollDevices(1, null);
        curtailDevice(0, 600);
        runFor(5);
        vendor.putState(new DeviceState("d0", null, false, false, vendor.getSchedule("d0"), true));
        releaseDevice(0);
        runFor(60);

        assertThat(isConfirmed(0)).isFalse();
        assertThat(devices.getFirst().isReachable).isFalse();
    }

    @Test
    void releasesARemovedDeviceOnceAndThenLeavesItToItsNewRegion() {
        enrollDevices(1, null);
        curtailDevice(0, 600);
        runFor(5);
        Schedule schedule = vendor.getSchedule("d0");
        devices.getFirst().removeDevice();
        runFor(5);
        assertThat(vendor.getSchedule("d0")).isNull();

        vendor.putState(new DeviceState("d0", null, true, false, schedule, true));
        runFor(5);
        assertThat(vendor.getSchedule("d0")).isEqualTo(schedule);
    }

    @Test
    void commandsAGroupOnlyWhileEveryMemberIsCurtailed() {
        enrollDevices(2, "g");
        curtailDevice(0, 600);
        runFor(5);
        assertThat(vendor.receivedCommands).isEmpty();

        curtailDevice(1, 900);
        runFor(5);
        assertThat(vendor.getSchedule("d1").endMillis())
                .isLessThanOrEqualTo(getDirective(0).endMillis());

        releaseDevice(1);
        runFor(1);
        assertThat(vendor.getSchedule("d0")).isNull();
    }

    @Test
    void commandsNoGroupInWhichTheVendorHasAnotherDevice() {
        enrollDevices(1, "g");
        vendor.putState(new DeviceState("unenrolled", "g", true, false, null, true));
        vendor.pageSize = 1;
        restartProcess();
        curtailDevice(0, 600);
        runFor(10);

        assertThat(vendor.receivedCommands).isEmpty();
    }

    @Test
    void continuesReadingsAfterARestartWithoutRepeatingOne() {
        enrollDevices(1, null);
        vendor.usageUntilMillis = ORIGIN_MILLIS - 300_000;
        // The whole initial history is published, so that there is no gap to request.
        vendor.usage = List.of(
                createSeries(-24 * 3600, 285),
                new UsageSeries("d0", ORIGIN_MILLIS - 900_000, List.of(10, 20), List.of(0, 0)));
        runFor(5);
        restartProcess();
        vendor.usageUntilMillis = ORIGIN_MILLIS;
        vendor.usage = List.of(
                new UsageSeries("d0", ORIGIN_MILLIS - 600_000, List.of(20, 30), List.of(0, 300)),
                new UsageSeries("d0", ORIGIN_MILLIS + 300_000, List.of(40), List.of(0)),
                new UsageSeries("unrequested", ORIGIN_MILLIS - 600_000, List.of(50), List.of(0)));
        runFor(5);

        assertThat(vendor.usageQueries.getLast().devices())
                .containsExactly(new UsageRange("d0", ORIGIN_MILLIS - 600_000));
        assertThat(devices.getFirst().readings)
                .extracting(Reading::energyWattHours)
                .hasSize(288)
                .endsWith(10, 20, 30);
        assertThat(devices.getFirst().powerWatts).isEqualTo(360);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesIntervalsThatArePublishedAfterLaterOnes(boolean isRestarted) {
        enrollDevices(1, null);
        vendor.usageUntilMillis = ORIGIN_MILLIS;
        vendor.usage = List.of(createSeries(-24 * 3600, 280), createSeries(-600, 2));
        runFor(300);
        if (isRestarted) {
            restartProcess();
        }

        vendor.usageUntilMillis = ORIGIN_MILLIS + 300_000;
        vendor.usage = List.of(createSeries(-2400, 9));
        runFor(5);

        assertThat(vendor.usageQueries.getLast().devices())
                .containsExactly(new UsageRange("d0", ORIGIN_MILLIS - 2_400_000));
        assertThat(devices.getFirst().readings).doesNotHaveDuplicates().hasSize(289);
    }

    @Test
    void storesNoIntervalBeyondThePublishedTime() {
        enrollDevices(1, null);
        vendor.usageUntilMillis = ORIGIN_MILLIS;
        vendor.usage = List.of(createSeries(-300, 2));
        runFor(5);

        assertThat(devices.getFirst().readings)
                .extracting(Reading::intervalStartMillis)
                .containsExactly(ORIGIN_MILLIS - 300_000);
    }

    @Test
    void keepsTheOtherIntervalsOfAnAnswerWithAnOddValue() throws IOException {
        enrollDevices(2, null);
        vendor.usageUntilMillis = ORIGIN_MILLIS;
        vendor.usage = HttpVendorApi.parseUsage(
                        """
                {"series": [{"device_id": "d0", "start_ms": %1$d, "energy_wh": [9.5, null, "x", 7], "curtailed_s": [0, 0, 0, 0.4]},
                            {"device_id": "d1", "start_ms": "soon", "energy_wh": 1},
                            {"device_id": "d1", "start_ms": %1$d, "energy_wh": [3], "curtailed_s": [0]}]}""".formatted(ORIGIN_MILLIS - 1_200_000).getBytes(UTF_8))
                .series();
        runFor(5);

        assertThat(devices.getFirst().readings)
                .extracting(Reading::energyWattHours)
                .containsExactly(10, 7);
        assertThat(devices.getLast().readings)
                .extracting(Reading::energyWattHours)
                .containsExactly(3);
    }

    @ParameterizedTest
    @CsvSource({"600, true", "660, false"})
    void endsOnlyItsOwnScheduleOfADeviceThatLeftBeforeItsStart(int endSeconds, boolean isReleased) {
        var schedule =
                new Schedule("E1", ACTION, ComfortLimit.APPLIANCE_DEFAULT, 0, ORIGIN_MILLIS + 1000L * endSeconds);
        vendor.putState(new DeviceState("d0", null, true, false, schedule, true));

        enrollDepartedDevice(ORIGIN_MILLIS + 600_000);
        runFor(5);

        assertThat(vendor.getSchedule("d0")).isEqualTo(isReleased ? null : schedule);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasesAScheduleThatItHasNotSentOnlyIfTheDeviceIsStillItsOwn(boolean hasMoved) {
        enrollDevices(1, null);
        if (hasMoved) {
            link.refreshListener = devices.getFirst()::removeDevice;
        }
        var schedule = new Schedule("E2", ACTION, ComfortLimit.APPLIANCE_DEFAULT, 0, ORIGIN_MILLIS + 600_000);

        vendor.putState(new DeviceState("d0", null, true, false, schedule, true));
        runFor(10);

        assertThat(vendor.getSchedule("d0")).isEqualTo(hasMoved ? schedule : null);
    }

    @Test
    void copiesTheUsageOfARemovedDeviceUpToItsRemoval() {
        FakeDevice removed = enrollDepartedDevice(ORIGIN_MILLIS - 300_000);
        vendor.usageUntilMillis = ORIGIN_MILLIS;
        vendor.usage = List.of(createSeries(-900, 3));
        runFor(5);

        assertThat(removed.readings).hasSize(2);
    }

    @Test
    void startsNoCurtailmentDuringACancelsRamp() {
        enrollDevices(1, null);
        curtailDevice(0, 900);
        runFor(5);
        devices.getFirst()
                .setDirective(new Directive(
                        new SequenceNumber(1, ++logIndex),
                        "E1",
                        ACTION,
                        ComfortLimit.APPLIANCE_DEFAULT,
                        0,
                        ORIGIN_MILLIS + 300_000,
                        true));
        runFor(5);
        assertThat(vendor.getSchedule("d0").endMillis()).isEqualTo(ORIGIN_MILLIS + 300_000);

        vendor.putState(new DeviceState("d0", null, true, false, null, true));
        runFor(5);

        assertThat(vendor.getSchedule("d0")).isNull();
    }

    @Test
    void tellsTheCellOfAGroupThatItHasReleased() {
        enrollDevices(2, "g");
        curtailDevice(0, 600);
        curtailDevice(1, 600);
        runFor(5);
        assertThat(devices)
                .allMatch(device -> device.findRunningCurtailment().isPresent() && device.exclusion.isEmpty());

        vendor.putState(new DeviceState("unenrolled", "g", true, false, null, true));
        runFor(5);

        assertThat(devices)
                .allMatch(
                        device -> device.findRunningCurtailment().isEmpty() && device.exclusion.contains("1 of the 3"));
    }

    @Test
    void excludesAGroupOfTwoDeviceTypes() {
        enrollDevices(1, "g");
        var heater = new DeviceProfile("heater", "north", DeviceType.WATER_HEATER, 3000, MeteringKind.NONE, 0, "g", 0);
        devices.add(link.enrollDevice(heater, ""));
        commands.attachDevice(heater);
        vendor.putState(new DeviceState("heater", "g", true, false, null, true));
        runFor(5);

        assertThat(devices).allMatch(device -> device.exclusion.contains("several device types"));
    }

    /** A confirmation must stay true for as long as its directive is the newest. */
    @ParameterizedTest
    @MethodSource("streamSeeds")
    void keepsConfirmationsTrueAndConvergesUnderRandomFaults(long seed) {
        var random = new SplittableRandom(seed);
        enrollDevices(6, null);
        enrollDevices(2, "g");
        for (int second = 0; second < 5000; second++) {
            switch (random.nextInt(40)) {
                case 0, 1, 2, 3, 4, 5 -> curtailDevice(random.nextInt(devices.size()), random.nextInt(120, 900));
                case 6, 7, 8 -> releaseDevice(random.nextInt(devices.size()));
                case 9, 10, 11, 12 ->
                    vendor.nextOutcomes.add(Outcome.values()[random.nextInt(Outcome.values().length)]);
                case 13 -> vendor.isDown = random.nextInt(4) == 0;
                case 14 -> link.setAvailable(random.nextInt(4) > 0);
                default -> {}
            }
            if (second % 301 == 0) {
                restartProcess();
            }
            if (second % 29 == 0) {
                vendor.processDelayedCommands();
            }
            runFor(1);
            for (int i = 0; i < devices.size(); i++) {
                assertThat(!isConfirmed(i)
                                || getHeldEndMillis(i)
                                        <= Math.max(nowMillis, getDirective(i).endMillis()))
                        .as("second=%d device=%d", second, i)
                        .isTrue();
            }
        }
        vendor.isDown = false;
        vendor.nextOutcomes.clear();
        vendor.processDelayedCommands();
        link.setAvailable(true);
        runFor(10);

        for (int i = 0; i < 6; i++) {
            assertThat(getHeldEndMillis(i))
                    .isEqualTo(Math.max(nowMillis, getDirective(i).endMillis() / 60_000 * 60_000));
        }
    }

    @Test
    void writesTheDocumentedJson() throws IOException {
        var command = new BatchCommand(
                List.of(new Target("d0", false, "1.9")),
                new Schedule("E1", ACTION, new ComfortLimit(0, 280), 0, 1_800_000_720_000L),
                0);
        String json = """
                {"targets": [{"id": "d0", "is_group": false, "reference": "1.9"}], "release_at_ms": 0,
                 "schedule": {"event_id": "E1", "action": {"type": "setpoint_offset", "offset_tenths_celsius": 20},
                   "comfort_limit": {"minimum_tenths": 0, "maximum_tenths": 280}, "start_ms": 0, "end_ms": 1800000720000}}""";

        assertThat(HttpVendorApi.MAPPER.readTree(HttpVendorApi.MAPPER.writeValueAsString(command)))
                .isEqualTo(HttpVendorApi.MAPPER.readTree(json));
        assertThat(HttpVendorApi.MAPPER.readValue(json, BatchCommand.class)).isEqualTo(command);
    }

    @Test
    void refusesSettingsThatWouldSendTheKeyUnencrypted() {
        assertThatThrownBy(() -> new CloudSettings(URI.create("http://vendor.invalid"), 1, 1))
                .hasMessageContaining("must use https");
    }

    /** An exemption reaches the adapter as a release. */
    @Test
    @ExpectedToFail(
            value = "The adapter cannot withdraw a command that the vendor has queued",
            withExceptions = AssertionError.class)
    void curtailsNoReleasedDeviceByACommandThatTheVendorHasQueued() {
        enrollDevices(1, null);
        vendor.nextOutcomes.add(Outcome.DELAYED);
        curtailDevice(0, 600);
        runUntilCommandCount(1);
        releaseDevice(0);
        runFor(20);

        vendor.processDelayedCommands();

        assertThat(vendor.getSchedule("d0")).isNull();
    }

    @Test
    @ExpectedToFail(value = "A batch cloud has no standby process", withExceptions = IllegalArgumentException.class)
    void acceptsASecondProcessInARegion() {
        List<ConnectorProcessConfig> processes = List.of(
                new ConnectorProcessConfig("acme-1", "north", "127.0.0.1", "127.0.0.1", 7500),
                new ConnectorProcessConfig("acme-2", "north", "127.0.0.1", "127.0.0.1", 7510));

        var config = new ConnectorConfig(
                "acme", ConnectorConfig.VENDOR_CLOUD_KIND, HttpVendorApi.MAPPER.createObjectNode(), processes);

        assertThat(config.listProcesses("north")).isEqualTo(processes);
    }

    static LongStream streamSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("gridshed.seedCount", 20));
    }

    private void enrollDevices(int deviceCount, @Nullable String groupId) {
        for (int i = 0; i < deviceCount; i++) {
            String deviceId = "d" + devices.size();
            var profile = new DeviceProfile(
                    deviceId,
                    "north",
                    DeviceType.THERMOSTAT,
                    3000,
                    MeteringKind.RUNTIME,
                    900,
                    Strings.nullToEmpty(groupId),
                    0);
            devices.add(link.enrollDevice(profile, ""));
            commands.attachDevice(profile);
            vendor.putState(new DeviceState(deviceId, groupId, true, false, null, true));
        }
        runFor(40);
    }

    private FakeDevice enrollDepartedDevice(long departureMillis) {
        var profile = new DeviceProfile(
                "d0",
                "north",
                DeviceType.THERMOSTAT,
                3000,
                MeteringKind.RUNTIME,
                900,
                "",
                0,
                false,
                departureMillis,
                departureMillis);
        FakeDevice device = link.enrollDevice(profile, "");
        commands.attachDevice(profile);
        return device;
    }

    private static UsageSeries createSeries(int startSeconds, int intervalCount) {
        return new UsageSeries(
                "d0",
                ORIGIN_MILLIS + 1000L * startSeconds,
                Collections.nCopies(intervalCount, 5),
                Collections.nCopies(intervalCount, 0));
    }

    private void curtailDevice(int deviceIndex, int leaseSeconds) {
        devices.get(deviceIndex)
                .setDirective(new Directive(
                        new SequenceNumber(1, ++logIndex),
                        "E1",
                        ACTION,
                        ComfortLimit.APPLIANCE_DEFAULT,
                        0,
                        nowMillis + 1000L * leaseSeconds));
    }

    private void releaseDevice(int deviceIndex) {
        devices.get(deviceIndex).setDirective(Directive.createRelease(new SequenceNumber(1, ++logIndex), "E1"));
    }

    private Directive getDirective(int deviceIndex) {
        return devices.get(deviceIndex).findLastDirective().orElseThrow();
    }

    private boolean isConfirmed(int deviceIndex) {
        return getDirective(deviceIndex).equals(Iterables.getLast(devices.get(deviceIndex).confirmedDirectives, null));
    }

    private long getHeldEndMillis(int deviceIndex) {
        Schedule schedule = vendor.getSchedule("d" + deviceIndex);
        return Math.max(nowMillis, schedule == null ? 0 : schedule.endMillis());
    }

    private void runUntilCommandCount(int commandCount) {
        while (vendor.receivedCommands.size() < commandCount) {
            runStep();
        }
    }

    private void runFor(int seconds) {
        for (int i = 0; i < 10 * seconds; i++) {
            runStep();
        }
    }

    private void runStep() {
        nowMillis += 100;
        try {
            var _ = commands.runStep();
            var _ = usage.runStep();
        } catch (IOException _) {
            // The adapter repeats its steps after any failure.
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
