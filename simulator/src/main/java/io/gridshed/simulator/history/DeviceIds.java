package io.gridshed.simulator.history;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;

/** The identifiers of simulated devices. Binary files hold the number in place of the identifier. */
public final class DeviceIds {
    private static final String PREFIX = "d";
    private static final int DIGIT_COUNT = 8;

    private DeviceIds() {}

    public static String formatId(int device) {
        return PREFIX + Strings.padStart(Integer.toString(device), DIGIT_COUNT, '0');
    }

    /** Returns the number in {@code deviceId}, or -1 if it is not the identifier of a simulated device. */
    public static int parseNumber(String deviceId) {
        boolean hasFormat = deviceId.length() == PREFIX.length() + DIGIT_COUNT && deviceId.startsWith(PREFIX);
        Integer device = hasFormat ? Ints.tryParse(deviceId.substring(PREFIX.length())) : null;
        return device != null && device >= 0 ? device : -1;
    }
}
