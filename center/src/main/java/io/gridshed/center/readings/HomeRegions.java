package io.gridshed.center.readings;

import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.device.OwnershipPeriods;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/** Decides which regions store the premises readings of a home. */
record HomeRegions(DeviceDirectory directory, List<String> allRegions) {
    /**
     * Returns every region that has or had a device of the home, and so can compute a result for it, starting with a present one. A home
     * without devices may be enrolled anywhere, and then needs its history.
     */
    List<String> listRegions(String homeId) {
        RoaringBitmap devices = directory.findHomeDevices(List.of(homeId));
        Set<String> regions = new LinkedHashSet<>();
        for (int index : devices) {
            regions.add(directory.getRegion(index));
            OwnershipPeriods periods = directory.getOwnershipPeriods(index);
            for (long timeMillis = 0;
                    timeMillis < Long.MAX_VALUE;
                    timeMillis = periods.getNextChangeMillis(timeMillis)) {
                periods.findOwner(timeMillis).ifPresent(regions::add);
            }
        }
        return regions.isEmpty() ? allRegions : List.copyOf(regions);
    }
}
