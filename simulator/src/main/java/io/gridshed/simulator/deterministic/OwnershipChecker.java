package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.simulator.check.Promise;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;

/** Checks that each curtailment that a device has carried out lies in the ownership period under which it was commanded,
 * and that all sites have the same periods. */
record OwnershipChecker(SimulationContext context, SimulatedCluster cluster) {
    void checkCurtailments() {
        DeviceDirectory directory = cluster.readCenterState(CenterState::getDirectory);
        compareLists(directory);
        for (Object entry : context.history().getEntries()) {
            if (entry instanceof DeviceLogRow row
                    && (row.kind() == DeviceLogKind.CURTAILMENT_STARTED
                            || row.kind() == DeviceLogKind.CURTAILMENT_ENDED)) {
                checkRow(row, directory.getOwnershipPeriods(directory.findDeviceIndex(row.deviceId())));
            }
        }
    }

    private void compareLists(DeviceDirectory directory) {
        for (int index = 0; index < directory.getDeviceCount(); index++) {
            String deviceId = directory.getDeviceId(index);
            OwnershipPeriods periods = directory.getOwnershipPeriods(index);
            for (String region : periods.listRegions()) {
                DeviceRegistry registry = cluster.getCellState(region).getRegistry();
                OwnershipPeriods copy = registry.getOwnershipPeriods(registry.findDeviceIndex(deviceId));
                context.observer()
                        .checkModelCase(
                                Promise.P7,
                                copy.equals(periods.toCellCopy(region)),
                                () -> "device_id=%s has %s in region=%s, but %s at the center"
                                        .formatted(deviceId, copy, region, periods));
            }
        }
    }

    private void checkRow(DeviceLogRow row, OwnershipPeriods periods) {
        long epoch = requireNonNull(row.command()).epoch();
        long timeMillis = row.timeMicros() / 1000;
        // A region's time may be ahead of the reference clock.
        boolean isInPeriod = periods.list().getPeriodsList().stream()
                .allMatch(period -> period.getEpoch() <= epoch
                        ? period.getStartMillis() <= timeMillis + ControlTiming.MAX_SERVER_SKEW.toMillis()
                        : timeMillis <= period.getStartMillis());
        context.observer().checkModelCase(Promise.P7, isInPeriod, () -> row + " is outside its period in " + periods);
    }
}
