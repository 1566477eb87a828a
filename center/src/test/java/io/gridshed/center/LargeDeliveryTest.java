package io.gridshed.center;

import static io.gridshed.center.RegistryCluster.DEVICE_HEADER;
import static io.gridshed.center.RegistryCluster.createCaller;
import static io.gridshed.center.RegistryCluster.importDevices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.registry.format.Bitmaps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests within the documented limits whose effects exceed a log entry or an RPC message. */
class LargeDeliveryTest {
    private static final List<String> DEVICE_IDS = createIds("d", 10_000);

    private RegistryCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new RegistryCluster(directory);
        importDevices(
                cluster.services,
                DEVICE_IDS.stream()
                        .map(id -> id + ",north,battery,5," + id.replace('d', 'h'))
                        .collect(Collectors.joining("\n", DEVICE_HEADER, "")));
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void mergesALocalExemptionOfTheMostHomesAndItsRemoval() throws IOException {
        importDevices(
                cluster.services,
                DEVICE_HEADER + "extra,north,battery,5," + createIds("h", 1).getFirst());
        cluster.north.applyLocalAction(LocalAction.newBuilder()
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("x").addAllHomeIds(createIds("h", 40_000))));
        cluster.awaitConvergence();
        assertThat(readRestriction("x").getHomeIdsCount()).isEqualTo(40_000);

        cluster.north.applyLocalAction(LocalAction.newBuilder().setNarrowRestrictionId("x"));
        cluster.awaitConvergence();

        assertThat(readRestriction("x").getHomeIdsCount()).isEqualTo(30_000);
        assertThat(cluster.replica.<Set<String>>readState(
                        state -> state.getRestrictions().findCoveredRegions("x")))
                .isEmpty();
    }

    @Test
    void exemptsADeviceBeforeTheBacklogOfAPartitionIsDelivered() throws IOException {
        cluster.north.isReachable = false;
        importDevices(
                cluster.shortTimeoutServices,
                IntStream.range(0, 200_000)
                        .mapToObj("e%d,north,battery,5,\n"::formatted)
                        .collect(Collectors.joining("", DEVICE_HEADER, "")));
        String deviceId = DEVICE_IDS.getFirst();
        cluster.shortTimeoutServices
                .exemptions()
                .addExemption(
                        RegistryCluster.createCaller(),
                        ExemptionRequest.ofDevices(ExemptionKind.EXEMPTION, List.of(deviceId), "dialysis"));
        var deviceCountAtExemption = new CompletableFuture<Integer>();
        cluster.north.changeListener = () -> {
            if (cluster.north.isExempt(deviceId)) {
                deviceCountAtExemption.complete(
                        cluster.north.state.getRegistry().getDeviceCount());
            }
        };

        cluster.north.isReachable = true;
        cluster.awaitConvergence();

        assertThat(deviceCountAtExemption.getNow(-1)).isBetween(10_000, 200_000);
        assertThat(cluster.north.state.getRegistry().getDeviceCount()).isEqualTo(210_000);
    }

    @Test
    void mergesLocalActionsWhoseDevicesExceedAResponse() throws IOException {
        importDevices(
                cluster.services,
                createIds("e", 110_000).stream()
                        .collect(Collectors.joining(
                                ",north,battery,5,tower\n", DEVICE_HEADER, ",north,battery,5,tower")));
        cluster.north.isReachable = false;
        for (String restrictionId : createIds("x", 10)) {
            cluster.north.applyLocalAction(LocalAction.newBuilder()
                    .setAddRestriction(Restriction.newBuilder()
                            .setRestrictionId(restrictionId)
                            .addHomeIds("tower")));
        }

        cluster.north.isReachable = true;
        cluster.awaitConvergence();

        assertThat(cluster.replica.<List<RestrictionRecord>>readState(
                        state -> state.getRestrictions().listRestrictions()))
                .map(record -> Bitmaps.decodeBitmap(record.getRetainedDevices()).getCardinality())
                .hasSize(10)
                .containsOnly(110_000);
    }

    @Test
    void movesDevicesWhoseRestrictionsExceedAMessage() {
        // Each reason has 1,500 bytes, so the restrictions of all devices have 75 MB.
        addOptOuts(5, "\u20ac".repeat(500));

        moveDevices();
        cluster.awaitConvergence();

        assertThat(cluster.south.state.findOwnedDevices().getCardinality()).isEqualTo(DEVICE_IDS.size());
        assertThat(cluster.south.state.streamRestrictions())
                .hasSize(5)
                .allSatisfy(restriction -> assertThat(cluster.south
                                .state
                                .findRestrictedDevices(restriction.getRestrictionId())
                                .orElseThrow()
                                .getCardinality())
                        .isEqualTo(DEVICE_IDS.size()));
        // The center invents a record with its own time for a device that the source does not report.
        assertThat(IntStream.range(0, DEVICE_IDS.size())
                        .mapToLong(cluster.south.state.getRegistry()::getOwnershipStartMillis))
                .containsOnly(cluster.north.state.getRegistry().getOwnershipEndMillis(0));
    }

    @Test
    void completesAMoveWhoseRestrictionsAreRemovedWhileItIsPending() {
        List<String> exemptionIds = addOptOuts(16, "");
        cluster.north.isReachable = false;
        moveDevices();
        exemptionIds.forEach(id -> cluster.shortTimeoutServices.exemptions().removeExemption(createCaller(), id));

        cluster.north.isReachable = true;
        cluster.awaitConvergence();

        assertThat(cluster.south.state.findOwnedDevices().getCardinality()).isEqualTo(DEVICE_IDS.size());
        assertThat(cluster.south.state.streamRestrictions()).isEmpty();
    }

    private List<String> addOptOuts(int optOutCount, String reason) {
        var request = ExemptionRequest.ofDevices(ExemptionKind.OPT_OUT, DEVICE_IDS, reason);
        return IntStream.range(0, optOutCount)
                .mapToObj(_ -> cluster.services
                        .exemptions()
                        .addExemption(createCaller(), request)
                        .exemptionId())
                .toList();
    }

    private void moveDevices() {
        cluster.shortTimeoutServices.devices().moveDevices(createCaller(), new MoveRequest(DEVICE_IDS, "south"));
    }

    private Restriction readRestriction(String restrictionId) {
        return cluster.replica
                .readState(state -> state.getRestrictions().findRestriction(restrictionId))
                .orElseThrow()
                .getRestriction();
    }

    /** Returns identifiers of the greatest length. */
    private static List<String> createIds(String prefix, int idCount) {
        return IntStream.range(0, idCount)
                .mapToObj(number -> prefix + Strings.padStart(Integer.toString(number), 63, '0'))
                .toList();
    }
}
