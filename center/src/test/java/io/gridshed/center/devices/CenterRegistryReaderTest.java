package io.gridshed.center.devices;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.server.cell.proto.DeviceCommand;
import io.gridshed.server.cell.proto.DeviceCurtailment;
import io.gridshed.server.cell.proto.RegionDeviceStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CenterRegistryReaderTest {
    private final RegionDeviceStatus north = createStatus(1, "first")
            .setLastHeardMillis(1000)
            .setCurtailment(DeviceCurtailment.newBuilder()
                    .setEventId("first")
                    .setPhase(DeviceCurtailment.Phase.PHASE_RELEASE_UNCONFIRMED))
            .build();
    private final RegionDeviceStatus east =
            createStatus(2, "second").addFormerRegions("north").build();
    private final RegionDeviceStatus.Builder south = createStatus(3, "third").addFormerRegions("east");

    @Test
    void mergesTheCommandsOfEveryFormerRegion() {
        RegionDeviceStatus merged = CenterRegistryReader.mergeFormerRegions(
                "south", south.setLastHeardMillis(2000).build(), Map.of("north", north, "east", east)::get);

        assertThat(merged.getCommandsList())
                .extracting(DeviceCommand::getEventId)
                .containsExactly("first", "second", "third");
        assertThat(merged.getFormerRegionsList()).isEmpty();
        assertThat(merged.hasCurtailment()).isFalse();
    }

    @Test
    void keepsTheCurtailmentOfADeviceThatWasOfflineDuringItsMove() {
        assertThat(CenterRegistryReader.mergeFormerRegions(
                                "south", south.build(), Map.of("north", north, "east", east)::get)
                        .getCurtailment())
                .isEqualTo(north.getCurtailment());
    }

    @Test
    void replacesTheBoundOnAnUnknownLeaseByTheFormerRegionsCurtailment() {
        south.setCurtailment(DeviceCurtailment.newBuilder().setEndMillis(900_000));

        assertThat(CenterRegistryReader.mergeFormerRegions(
                                "south", south.build(), Map.of("north", north, "east", east)::get)
                        .getCurtailment())
                .isEqualTo(north.getCurtailment());
    }

    @Test
    void namesAFormerRegionThatDoesNotAnswer() {
        assertThat(CenterRegistryReader.mergeFormerRegions("south", south.build(), Map.of("east", east)::get)
                        .getFormerRegionsList())
                .containsExactly("north");
    }

    private static RegionDeviceStatus.Builder createStatus(long epoch, String eventId) {
        return RegionDeviceStatus.newBuilder()
                .addCommands(DeviceCommand.newBuilder().setEpoch(epoch).setEventId(eventId));
    }
}
