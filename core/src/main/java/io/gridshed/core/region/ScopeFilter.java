package io.gridshed.core.region;

import io.gridshed.core.device.DeviceField;
import io.gridshed.core.device.DeviceTable;
import io.gridshed.core.region.proto.EventScope;
import java.util.List;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/** Tests whether a device is in an event's scope. */
final class ScopeFilter {
    private ScopeFilter() {}

    static IntPredicate createFilter(EventScope scope, DeviceTable devices) {
        IntPredicate filter = _ -> true;
        filter = requireNames(filter, devices, DeviceField.SUBSTATION, scope.getSubstationsList());
        filter = requireNames(filter, devices, DeviceField.FEEDER, scope.getFeedersList());
        if (scope.getDeviceTypesCount() == 0) {
            return filter;
        }
        var deviceTypes = new RoaringBitmap();
        scope.getDeviceTypesList().forEach(deviceType -> deviceTypes.add(deviceType.intValue()));
        return requireValues(filter, devices, DeviceField.DEVICE_TYPE, deviceTypes);
    }

    private static IntPredicate requireNames(
            IntPredicate filter, DeviceTable devices, DeviceField field, List<String> names) {
        return names.isEmpty() ? filter : requireValues(filter, devices, field, devices.findNameValues(field, names));
    }

    private static IntPredicate requireValues(
            IntPredicate filter, DeviceTable devices, DeviceField field, RoaringBitmap values) {
        return filter.and(deviceIndex -> values.contains(devices.getValue(field, deviceIndex)));
    }
}
