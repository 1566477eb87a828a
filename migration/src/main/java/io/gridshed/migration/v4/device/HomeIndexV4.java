package io.gridshed.migration.v4.device;

import org.roaringbitmap.RoaringBitmap;

/**
 * The devices of each home, as doubly linked lists in primitive columns. A link is 1 plus a device index, or 0.
 * Thread-safe.
 */
final class HomeIndexV4 {
    private final IntColumnV4 firstLinksByHome = new IntColumnV4();
    private final IntColumnV4 nextLinks = new IntColumnV4();
    private final IntColumnV4 previousLinks = new IntColumnV4();

    /** The home 0 means none, and is not indexed. */
    synchronized void moveDevice(int deviceIndex, int oldHome, int newHome) {
        if (oldHome != 0) {
            int previousLink = previousLinks.getValue(deviceIndex);
            int nextLink = nextLinks.getValue(deviceIndex);
            if (previousLink == 0) {
                firstLinksByHome.setValue(oldHome, nextLink);
            } else {
                nextLinks.setValue(previousLink - 1, nextLink);
            }
            if (nextLink != 0) {
                previousLinks.setValue(nextLink - 1, previousLink);
            }
        }
        if (newHome != 0) {
            int nextLink = firstLinksByHome.getValue(newHome);
            firstLinksByHome.setValue(newHome, deviceIndex + 1);
            previousLinks.setValue(deviceIndex, 0);
            nextLinks.setValue(deviceIndex, nextLink);
            if (nextLink != 0) {
                previousLinks.setValue(nextLink - 1, deviceIndex + 1);
            }
        }
    }

    synchronized RoaringBitmap findDevices(RoaringBitmap homes) {
        var devices = new RoaringBitmap();
        for (int home : homes) {
            for (int link = firstLinksByHome.getValue(home); link != 0; link = nextLinks.getValue(link - 1)) {
                devices.add(link - 1);
            }
        }
        return devices;
    }
}
