package io.gridshed.client.operator;

import java.util.List;

/**
 * The enrolled devices whose keys an earlier bundle can derive.
 *
 * @param sharedKeyCount those that a bundle of any site can derive
 * @param outdatedKeyCount those, and the others whose keys are not of the newest secret
 * @param nextDeviceIds the first of them, for the next key rotation
 */
public record KeyStatus(long sharedKeyCount, long outdatedKeyCount, List<String> nextDeviceIds) {
    public static final String PATH = "/v1/key-status";
    public static final int MAX_LISTED_COUNT = 1000;
}
