package io.gridshed.client.operator;

import java.util.List;

/**
 * A fixed group whose vendor's list was imported, or is needed. No event selects a suspended one.
 *
 * @param hasList false until the vendor's list is imported
 * @param foreignDeviceIds up to 20 devices that the vendor lists, but that are not enrolled in the group
 * @param unlistedDeviceIds up to 20 devices that are enrolled in the group, but that the vendor does not list
 */
public record VendorGroupStatus(
        String connector,
        String vendorGroup,
        boolean isSuspended,
        boolean hasList,
        List<String> foreignDeviceIds,
        List<String> unlistedDeviceIds) {
    public static final String PATH = "/v1/vendor-groups";
}
