package io.gridshed.connector.api;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A cell in memory, for the tests of adapters. Listeners and futures run on the caller's thread. Thread-safe. */
public final class FakeCellLink implements CellLink {
    public volatile long timeUncertaintyMillis = 1000;

    public volatile boolean hasListedEnrollments = true;

    /** Applies what only a read barrier shows. */
    public volatile Runnable refreshListener = () -> {};

    private final LongSupplier regionClock;
    private final Map<String, FakeDevice> devices = new ConcurrentHashMap<>();
    private final List<Consumer<DeviceProfile>> subscribers = new CopyOnWriteArrayList<>();
    private volatile boolean isAvailable = true;
    private final AtomicLong remainingRequestCount = new AtomicLong(Long.MAX_VALUE);

    public FakeCellLink(LongSupplier regionClock) {
        this.regionClock = regionClock;
    }

    public FakeDevice enrollDevice(DeviceProfile profile, String password) {
        var device = new FakeDevice(this, profile, password);
        devices.put(profile.deviceId(), device);
        subscribers.forEach(subscriber -> subscriber.accept(profile));
        return device;
    }

    /** Answers {@code requestCount} more requests, and then becomes unavailable. */
    public void failAfterRequests(int requestCount) {
        remainingRequestCount.set(requestCount);
        isAvailable = true;
    }

    /** While the cell is unavailable, requests fail and no curtailment may be sent. */
    public void setAvailable(boolean newIsAvailable) {
        isAvailable = newIsAvailable;
        devices.values().forEach(FakeDevice::notifyListener);
    }

    @Override
    public CompletableFuture<Optional<DeviceProfile>> authenticateDevice(String deviceId, String password) {
        return answerRequest(() -> Optional.ofNullable(devices.get(deviceId))
                .filter(device -> device.hasPassword(password))
                .map(FakeDevice::getProfile));
    }

    @Override
    public void subscribeToEnrollments(Consumer<DeviceProfile> consumer) {
        subscribers.add(consumer);
        devices.values().forEach(device -> consumer.accept(device.getProfile()));
    }

    @Override
    public boolean hasListedEnrollments() {
        return hasListedEnrollments;
    }

    @Override
    public AttachedDevice attachDevice(DeviceProfile profile, DeviceListener listener) {
        FakeDevice device = devices.get(profile.deviceId());
        device.attachListener(listener);
        return device;
    }

    @Override
    public CompletableFuture<Void> refreshDirectives(Collection<AttachedDevice> attachedDevices) {
        refreshListener.run();
        return answerRequest(() -> null);
    }

    @Override
    public Optional<TimeBounds> findRegionTime() {
        long nowMillis = getNowMillis();
        return Optional.of(new TimeBounds(nowMillis - timeUncertaintyMillis, nowMillis + timeUncertaintyMillis));
    }

    /** Counts the members of the device's group, with those that have left. */
    int countGroupMembers(DeviceProfile profile) {
        return (int) devices.values().stream()
                .map(device -> device.getProfile().vendorGroup())
                .filter(group -> !group.isEmpty() && group.equals(profile.vendorGroup()))
                .count();
    }

    long getNowMillis() {
        return regionClock.getAsLong();
    }

    public boolean isAvailable() {
        return isAvailable;
    }

    <T> CompletableFuture<T> answerRequest(Supplier<T> answer) {
        if (remainingRequestCount.getAndDecrement() == 0) {
            isAvailable = false;
        }
        return isAvailable
                ? CompletableFuture.completedFuture(answer.get())
                : CompletableFuture.failedFuture(new CellUnavailableException("isAvailable=false"));
    }
}
