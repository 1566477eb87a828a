package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.migration.v4.device.DeviceTableV4;
import io.gridshed.migration.v4.proto.RegionModelV4.EventScope;
import java.util.List;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/** Tests whether a device is in an event's scope. */
final class ScopeFilterV4 {
    private ScopeFilterV4() {}

    static IntPredicate createFilter(EventScope scope, DeviceTableV4 devices) {
        IntPredicate filter = _ -> true;
        filter = requireNames(filter, devices, DeviceFieldV4.SUBSTATION, scope.getSubstationsList());
        filter = requireNames(filter, devices, DeviceFieldV4.FEEDER, scope.getFeedersList());
        if (scope.getDeviceTypesCount() == 0) {
            return filter;
        }
        var deviceTypes = new RoaringBitmap();
        scope.getDeviceTypesList().forEach(deviceType -> deviceTypes.add(deviceType.intValue()));
        return requireValues(filter, devices, DeviceFieldV4.DEVICE_TYPE, deviceTypes);
    }

    private static IntPredicate requireNames(
            IntPredicate filter, DeviceTableV4 devices, DeviceFieldV4 field, List<String> names) {
        return names.isEmpty() ? filter : requireValues(filter, devices, field, devices.findNameValues(field, names));
    }

    private static IntPredicate requireValues(
            IntPredicate filter, DeviceTableV4 devices, DeviceFieldV4 field, RoaringBitmap values) {
        return filter.and(deviceIndex -> values.contains(devices.getValue(field, deviceIndex)));
    }
}
