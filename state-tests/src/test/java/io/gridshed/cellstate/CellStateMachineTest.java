package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.createDevice;
import static io.gridshed.cellstate.CellFixture.createRegion;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.store.MemoryRecordStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CellStateMachineTest {
    private static final int ENTRY_COUNT = 200;

    @Property(seed = "1", tries = 100)
    void keepsInvariantsOverRandomEntries(@ForAll Random random) {
        CellFixture region = createRegion(1, RandomEntries.DEVICE_COUNT);
        var entries = new RandomEntries(random, region);
        for (int entryNumber = 0; entryNumber < ENTRY_COUNT; entryNumber++) {
            List<DesiredState> before = region.getDesiredStates();
            ControlEntry entry = entries.drawEntry();

            region.state.applyEntry(region.state.getAppliedIndex() + 1, entry);
            entries.observeState();

            for (int deviceIndex = 0; deviceIndex < before.size(); deviceIndex++) {
                DesiredState desired = region.getDesiredState(deviceIndex);
                if (!desired.equals(before.get(deviceIndex))) {
                    assertThat(desired.sequenceNumber())
                            .isEqualTo(new SequenceNumber(region.state.getEpoch(), region.state.getAppliedIndex()));
                }
            }
            region.streamDeviceIndexes().forEach(deviceIndex -> checkDevice(region, deviceIndex));
            if (entry.hasAdvanceTime()) {
                assertThat(region.state.isWorkDue(region.state.getLoggedTimeMillis()))
                        .isFalse();
            }
        }
    }

    @Property(seed = "1", tries = 60)
    void continuesIdenticallyFromSnapshotThatIsWrittenLater(@ForAll Random random) {
        CellFixture region = createRegion(1, RandomEntries.DEVICE_COUNT);
        var entries = new RandomEntries(random, region);
        for (int entryNumber = random.nextInt(ENTRY_COUNT); entryNumber > 0; entryNumber--) {
            region.state.applyEntry(region.state.getAppliedIndex() + 1, entries.drawEntry());
            entries.observeState();
        }
        Stream<SnapshotPart> snapshot = region.state.captureSnapshot();
        List<ControlEntry> laterEntries = new ArrayList<>();
        List<ControlResult> expectedResults = new ArrayList<>();
        for (int entryNumber = 0; entryNumber < ENTRY_COUNT / 4; entryNumber++) {
            laterEntries.add(entries.drawEntry());
            expectedResults.add(region.state.applyEntry(region.state.getAppliedIndex() + 1, laterEntries.getLast()));
        }

        var replica = new CellFixture();
        replica.state.restoreSnapshot(snapshot.iterator());
        List<ControlResult> results = new ArrayList<>();
        laterEntries.forEach(
                entry -> results.add(replica.state.applyEntry(replica.state.getAppliedIndex() + 1, entry)));

        assertThat(results).isEqualTo(expectedResults);
        assertThat(replica.getDesiredStates()).isEqualTo(region.getDesiredStates());
        assertThat(replica.state.getEvents()).isEqualTo(region.state.getEvents());
        assertThat(replica.state.captureSnapshot().toList())
                .isEqualTo(region.state.captureSnapshot().toList());
    }

    @Test
    void keepsViewsValidAcrossRestoreOfSeveralPages() {
        CellFixture region = createRegion(1, 70_000);
        region.startEvent("E1", 69_999);
        var replica = new CellStateMachine();
        ShadowTable shadows = replica.getShadows();
        DeviceRegistry registry = replica.getRegistry();

        replica.restoreSnapshot(region.state.captureSnapshot().iterator());

        assertThat(shadows.getDesiredState(69_999)).isEqualTo(region.getDesiredState(69_999));
        assertThat(registry.getDeviceRecord(registry.findDeviceIndex("d69999")))
                .isEqualTo(createDevice(69_999).build());
    }

    @Test
    void refusesTruncatedSnapshotAndKeepsState() {
        CellFixture region = createRegion(1, 2);
        List<SnapshotPart> parts = createRegion(2, 5).state.captureSnapshot().toList();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> region.state.restoreSnapshot(
                        parts.subList(0, parts.size() - 1).iterator()))
                .withMessage("The snapshot has no end marker");
        assertThat(region.state.getEpoch()).isEqualTo(1);
    }

    @Test
    void stopsAtEntryOfUnknownFormat() {
        assertThatIllegalStateException()
                .isThrownBy(() -> new CellFixture().applyEntry(entry -> entry.setFormatVersion(99)))
                .withMessageContaining("format_version=99");
    }

    @Test
    void showsConcurrentReaderOneContentPerSequenceNumber() {
        CellFixture region = createRegion(1, 1);
        region.deliverEvent(createSpec("E1", 1));
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> {
                    for (int update = 1; update <= 2000; update++) {
                        region.addDevices("E1", 0);
                        region.enrollDevices(List.of(createDevice(0)
                                .setDeviceType(update % 4)
                                .setComfortMinimumTenths(update % 1000)
                                .build()));
                    }
                },
                task -> Thread.ofPlatform().start(task));

        DesiredState previous = region.getDesiredState(0);
        while (!writer.isDone()) {
            DesiredState current = region.getDesiredState(0);
            if (!current.equals(previous)) {
                assertThat(current.sequenceNumber()).isGreaterThan(previous.sequenceNumber());
            }
            previous = current;
        }
        writer.join();
    }

    @Test
    void retriesReadThatOverlapsUpdateOfDevice() {
        var devices = new DeviceTable();
        var shadows = new ShadowStore();
        shadows.setShadow(
                0,
                new EntryContext(1, 1, 0)
                        .createShadow(ShadowKind.SHADOW_KIND_CURTAILMENT)
                        .build());

        DesiredState state = new ShadowCursor(() -> new CellData(new MemoryRecordStore()))
                .readState(
                        shadows,
                        (_, deviceIndex) -> {
                            Shadow shadow = shadows.getShadow(deviceIndex);
                            if (shadow.getIndex() == 1) {
                                shadows.setShadow(
                                        0,
                                        new EntryContext(1, 2, 0)
                                                .createShadow(ShadowKind.SHADOW_KIND_RELEASE)
                                                .build());
                                devices.setRecord(0, createDevice(1).build());
                            }
                            return shadow;
                        },
                        devices,
                        0)
                .toState();

        assertThat(state).isEqualTo(DesiredState.createIdle(new SequenceNumber(1, 2)));
    }

    private static void checkDevice(CellFixture region, int deviceIndex) {
        DesiredState desired = region.getDesiredState(deviceIndex);
        List<CellEvent> holders = region.state.getEvents().stream()
                .filter(event -> event.assignedDevices().contains(deviceIndex))
                .toList();
        if (desired.action().equals(Action.RELEASE)) {
            assertThat(holders).isEmpty();
            return;
        }
        assertThat(holders).extracting(CellEvent::getEventId).containsExactly(desired.eventId());
        assertThat(region.state.getRegistry().isOwned(deviceIndex)).isTrue();
        assertThat(region.state.getExemptDevices().contains(deviceIndex)).isFalse();
        assertThat(region.state
                        .findOptedOutDevices(desired.eventId(), region.state.findOwnedDevices())
                        .contains(deviceIndex))
                .isFalse();
        CellEvent event = holders.getFirst();
        assertThat(desired.isCurtailment()).isEqualTo(event.getCancelMillis() == 0);
        assertThat(desired.expiresAtMillis())
                .isLessThanOrEqualTo(
                        event.getSpec().getEndMillis() + event.getSpec().getRestoreWindowMillis())
                .isLessThanOrEqualTo(region.state.getLoggedTimeMillis()
                        + Duration.ofMinutes(15).toMillis());
        if (event.getSpec().getScope().getFeedersCount() > 0) {
            assertThat(event.getSpec().getScope().getFeedersList())
                    .contains(region.state.getRegistry().getFeeder(deviceIndex));
        }
    }
}
