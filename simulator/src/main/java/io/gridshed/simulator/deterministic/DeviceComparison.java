package io.gridshed.simulator.deterministic;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.simulator.check.Promise;
import io.gridshed.simulator.deterministic.model.RegistryModel;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads every device at the center and at its region after convergence, and compares both with the model. */
final class DeviceComparison extends RequestSource {

    DeviceComparison(Dependencies dependencies) {
        super(dependencies);
    }

    void compareDevices() {
        long sentMicros = context.getNowMicros();
        for (SimulatedHome home : homes) {
            fetchDevice(
                    CENTER,
                    home.deviceId,
                    device -> fetchDevice(device.region(), home.deviceId, regional -> {
                        List<String> reasons = requireNonNull(
                                        requireNonNull(regional.live()).exemptions())
                                .stream()
                                .map(exemption -> Strings.nullToEmpty(exemption.reason()))
                                .toList();
                        List<String> differences = model.exemptions.compareExemptions(
                                home.deviceId, reasons, sentMicros, context.getNowMicros());
                        context.observer()
                                .checkModelCase(
                                        Promise.P6,
                                        differences.isEmpty(),
                                        () -> "device_id=" + home.deviceId + " " + differences);
                    }));
        }
    }

    private void fetchDevice(String site, String deviceId, Consumer<DeviceDetails> listener) {
        operator.sendUntilAnswered(
                site,
                ApiCall.createCall("GET", "/v1/devices/{device_id}").withParameter("device_id", deviceId),
                operator.createRequestId(),
                response -> {
                    checkState(
                            response.isSuccessful(),
                            "site=%s does not show device_id=%s: %s",
                            site,
                            deviceId,
                            response.problem());
                    DeviceDetails device = response.parseJson(DeviceDetails.class);
                    compareColumn(site, deviceId, RegistryModel.REGION, device.region());
                    compareColumn(site, deviceId, RegistryModel.HOME_ID, device.homeId());
                    compareColumn(site, deviceId, RegistryRequests.SUBSTATION, device.substation());
                    compareColumn(site, deviceId, RegistryRequests.PROGRAM, device.program());
                    listener.accept(device);
                });
    }

    private void compareColumn(String site, String deviceId, String column, @Nullable String value) {
        Set<String> expectedValues = model.registry.findValues(deviceId, column, context.getNowMicros());
        if (!expectedValues.contains(Strings.nullToEmpty(value))) {
            context.observer()
                    .reportViolation("Model of the registry: device_id=%s has %s=%s at site=%s; expected one of %s"
                            .formatted(deviceId, column, value, site, expectedValues));
        }
    }
}
