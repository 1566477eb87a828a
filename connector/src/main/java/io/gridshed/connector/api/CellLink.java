package io.gridshed.connector.api;

import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A connector's link to the nodes of its region. Thread-safe, and no method blocks.
 *
 * <p>Listeners and futures run on the link's thread, and must not block. A future that gets no answer within a few
 * seconds fails with {@link CellUnavailableException}.
 */
public interface CellLink {
    /**
     * Checks a device's password, which is its exported {@code key}, behind a read barrier. The result is empty if the
     * password is wrong or the device is not enrolled to this connector.
     */
    CompletableFuture<Optional<DeviceProfile>> authenticateDevice(String deviceId, String password);

    /**
     * Passes {@code consumer} each device that the region has enrolled to this connector, now or later, and passes it
     * again after {@link DeviceListener#handleRemoval} if it is still or again enrolled. It also passes each device that
     * {@linkplain DeviceProfile#hasDeparted has departed}, for as long as the connector may owe it a release or readings.
     */
    void subscribeToEnrollments(Consumer<DeviceProfile> consumer);

    /** Returns false until the subscribers have had every device, and from a removal until they have had that device's new profile. */
    boolean hasListedEnrollments();

    /** Starts to follow a device's desired state. An earlier attachment of the device to this process is removed. */
    AttachedDevice attachDevice(DeviceProfile profile, DeviceListener listener);

    /**
     * Completes when the directive of each of {@code devices} that is still attached has been read behind a read barrier
     * that started after this call. Their curtailments can then be sent for about 9 s.
     */
    CompletableFuture<Void> refreshDirectives(Collection<AttachedDevice> devices);

    /** Returns the bounds of region time now, or empty before the first contact with the cell. */
    Optional<TimeBounds> findRegionTime();
}
