package io.gridshed.server.registry;

import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.Exemption;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.Restriction;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One site's devices and exemptions. Every method observes all acknowledged changes, and may block. */
public interface RegistryReader {
    /** Returns the regions whose devices the site has. */
    List<String> listRegions();

    /** Throws a problem with status 404 if the site does not know the device. */
    DeviceDetails getDevice(String deviceId);

    /** Returns the identifiers of the home's enrolled devices. */
    List<String> listHomeDeviceIds(String homeId);

    /** Returns the home of a device, if the site knows the device and it has one. */
    Optional<String> findHomeId(String deviceId);

    /** Streams the enrolled devices in the order of their indexes, from {@code startIndex} on. */
    Stream<EnrolledDevice> streamDevices(int startIndex);

    /**
     * Lists those of the exemptions in force whose restriction satisfies {@code filter}.
     *
     * @param filter if it accepts a restriction with a subset of its devices, it must accept it with all of them
     */
    Page<Exemption> listExemptions(PageRequest page, Predicate<Restriction> filter);

    /** A device with its index at this site. */
    record EnrolledDevice(int index, String region, DeviceRecord record) {}
}
