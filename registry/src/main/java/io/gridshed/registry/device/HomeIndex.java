package io.gridshed.registry.device;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices of each home, as doubly linked lists in primitive columns. A link is 1 plus a device index, or 0.
 * Thread-safe.
 */
final class HomeIndex {
    private final IntColumn firstLinksByHome = new IntColumn();
    private final IntColumn deviceCountsByHome = new IntColumn();
    private final IntColumn nextLinks = new IntColumn();
    private final IntColumn previousLinks = new IntColumn();

    /** For each device, the position of its home in the array that was asked for. */
    record HomeMembers(IntArrayList positions, IntArrayList deviceIndexes) {}

    /** The home 0 means none, and is not indexed. */
    synchronized void moveDevice(int deviceIndex, int oldHome, int newHome) {
        if (oldHome != 0) {
            deviceCountsByHome.setValue(oldHome, countDevices(oldHome) - 1);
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
        addDevice(deviceIndex, newHome);
    }

    /** Adds a range of devices that have had no home. */
    synchronized void addDevices(IntColumn homes, int firstIndex, int endIndex) {
        for (int deviceIndex = firstIndex; deviceIndex < endIndex; deviceIndex++) {
            addDevice(deviceIndex, homes.getValue(deviceIndex));
        }
    }

    private void addDevice(int deviceIndex, int newHome) {
        if (newHome != 0) {
            deviceCountsByHome.setValue(newHome, countDevices(newHome) + 1);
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
        homes.forEach((int home) -> forEachDevice(home, devices::add));
        return devices;
    }

    int countDevices(int home) {
        return deviceCountsByHome.getValue(home);
    }

    int[] countDevices(int[] homes) {
        return deviceCountsByHome.getValues(homes);
    }

    /**
     * Lists up to {@code maxCount} devices of each of {@code homes}. It takes no lock, so a home that the writer changes meanwhile
     * can lack a device, or have one of another home.
     */
    HomeMembers listDevices(int[] homes, int maxCount) {
        var members = new HomeMembers(new IntArrayList(2 * homes.length), new IntArrayList(2 * homes.length));
        int[] links = firstLinksByHome.getValues(homes);
        int[] positions = IntStream.range(0, homes.length).toArray();
        for (int step = 0; step < maxCount && links.length > 0; step++) {
            int count = 0;
            for (int i = 0; i < links.length; i++) {
                int link = links[i];
                positions[count] = positions[i];
                links[count] = link - 1;
                count += link == 0 ? 0 : 1;
            }
            members.positions().addElements(members.positions().size(), positions, 0, count);
            members.deviceIndexes().addElements(members.deviceIndexes().size(), links, 0, count);
            links = nextLinks.getValues(Arrays.copyOf(links, count));
        }
        return members;
    }

    synchronized void forEachDevice(int home, IntConsumer action) {
        for (int link = firstLinksByHome.getValue(home); link != 0; link = nextLinks.getValue(link - 1)) {
            action.accept(link - 1);
        }
    }
}
