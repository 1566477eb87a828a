package io.gridshed.gateway.mqtt;

import io.gridshed.gateway.shard.DeviceLink;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredStateView;
import io.gridshed.protocol.mqtt.Downlink;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Each device's authenticated connections, and the one among them that receives its messages. Thread-safe. */
final class ConnectionTable implements DeviceLink {
    /** Keeps one device from taking all of a node's connections. */
    private static final int MAX_CONNECTIONS_PER_DEVICE = 4;

    private final Map<Integer, DeviceConnection> subscribers = new ConcurrentHashMap<>();

    /** Oldest first. A list is used only inside the map's atomic operations. */
    private final Map<Integer, List<DeviceConnection>> connections = new ConcurrentHashMap<>();

    /** Adds an authenticated connection. Above the limit, it closes the device's oldest one that only publishes. */
    void addConnection(DeviceConnection connection) {
        int deviceIndex = connection.getDeviceIndex();
        connections.compute(deviceIndex, (_, existing) -> {
            List<DeviceConnection> list = existing == null ? new ArrayList<>(1) : existing;
            if (list.size() == MAX_CONNECTIONS_PER_DEVICE) {
                int evictedIndex = list.getFirst().equals(findSubscriber(deviceIndex)) ? 1 : 0;
                list.remove(evictedIndex).scheduleDisconnect(Disconnect.QUOTA_EXCEEDED);
            }
            list.add(connection);
            return list;
        });
    }

    /**
     * Makes the newer of {@code connection} and the present subscriber the subscriber, and closes the other. Age counts
     * from the TCP accept, so that a delayed SUBSCRIBE on an abandoned connection cannot displace the live one.
     */
    void addSubscriber(DeviceConnection connection) {
        subscribers.merge(connection.getDeviceIndex(), connection, (present, candidate) -> {
            if (present.equals(candidate)) {
                return present;
            }
            boolean isCandidateNewer = candidate.getConnectionNumber() > present.getConnectionNumber();
            (isCandidateNewer ? present : candidate).scheduleDisconnect(Disconnect.SESSION_TAKEN_OVER);
            return isCandidateNewer ? candidate : present;
        });
    }

    /** Removes a closed connection. A subscriber that has replaced it stays. */
    void removeConnection(DeviceConnection connection) {
        subscribers.remove(connection.getDeviceIndex(), connection);
        connections.computeIfPresent(connection.getDeviceIndex(), (_, list) -> {
            list.remove(connection);
            return list.isEmpty() ? null : list;
        });
    }

    @Nullable
    DeviceConnection findSubscriber(int deviceIndex) {
        return subscribers.get(deviceIndex);
    }

    @Override
    public void sendPush(int deviceIndex, DesiredStateView state, long deliverByMillis, long writeDeadlineNanos) {
        DeviceConnection subscriber = findSubscriber(deviceIndex);
        if (subscriber != null) {
            subscriber.schedulePublication(
                    new Downlink.Push(new Command(state.toState(), deliverByMillis)), writeDeadlineNanos);
        }
    }

    @Override
    public boolean isReliable() {
        return true;
    }
}
