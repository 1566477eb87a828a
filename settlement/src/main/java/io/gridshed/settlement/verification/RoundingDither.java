package io.gridshed.settlement.verification;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.time.Instant;

/**
 * The offset that is added to a row before it is rounded to whole watt-hours. Devices that share a baseline have the same
 * fractional part, so without it all of their rows would round in the same direction. A uniform offset makes each row's
 * expected value the unrounded one.
 */
final class RoundingDither {
    private RoundingDither() {}

    /**
     * Returns a value strictly between -0.5 and 0.5, from the first four bytes of the SHA-256 of the window's start in Unix
     * seconds, a space and {@code deviceId}. It is exact as a double, and the same in every version of a result.
     */
    static double computeDitherWh(Instant windowStart, String deviceId) {
        byte[] hash = Hashing.sha256()
                .hashString(windowStart.getEpochSecond() + " " + deviceId, UTF_8)
                .asBytes();
        return (Integer.toUnsignedLong(Ints.fromByteArray(hash)) + 0.5) / 0x1p32 - 0.5;
    }
}
