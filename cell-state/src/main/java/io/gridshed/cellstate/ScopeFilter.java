package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventScope;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.format.Bitmaps;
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
        filter = requireNames(filter, devices, DeviceField.PROGRAM, scope.getProgramsList());
        if (scope.getDeviceTypesCount() == 0) {
            return filter;
        }
        var deviceTypes = new RoaringBitmap();
        scope.getDeviceTypesList().forEach(deviceType -> deviceTypes.add(deviceType.intValue()));
        return requireValues(filter, devices, DeviceField.DEVICE_TYPE, deviceTypes);
    }

    /** Returns a new bitmap of the {@code candidates} that are not in {@code scope}. */
    static RoaringBitmap findDevicesOutside(EventScope scope, DeviceTable devices, RoaringBitmap candidates) {
        return scope.equals(EventScope.getDefaultInstance())
                ? new RoaringBitmap()
                : Bitmaps.filterBitmap(candidates, createFilter(scope, devices).negate());
    }

    /** Returns the devices in {@code scope} that are not {@code excluded}. It visits only those of its labels. */
    static RoaringBitmap findDevices(EventScope scope, DeviceTable devices, RoaringBitmap excluded) {
        RoaringBitmap labelled = RoaringBitmap.bitmapOfRange(0, devices.getPublishedCount());
        if (scope.getFeedersCount() > 0) {
            labelled.and(devices.findLabelledDevices(DeviceField.FEEDER, scope.getFeedersList()));
        } else if (scope.getSubstationsCount() > 0) {
            labelled.and(devices.findLabelledDevices(DeviceField.SUBSTATION, scope.getSubstationsList()));
        }
        labelled.andNot(excluded);
        return scope.equals(EventScope.getDefaultInstance())
                ? labelled
                : Bitmaps.filterBitmap(labelled, createFilter(scope, devices));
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
