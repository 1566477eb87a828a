package io.gridshed.gateway.mqtt;

import io.gridshed.gateway.shard.BarrierWait;
import io.gridshed.gateway.shard.DeviceIdentity;
import io.gridshed.gateway.shard.DeviceLink;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.Uplink;
import org.jspecify.annotations.Nullable;

/** What serves the devices of an MQTT port: a node's gateway core, or a connector's link to it. Thread-safe, and no method blocks. */
public interface MqttBackend {
    /** The check of one user name and password. */
    interface LoginCheck {
        /** Returns whether a read barrier has proven the other methods' results. */
        BarrierWait.State pollState();

        /** Returns null unless the credentials are valid as far as this process knows now. */
        @Nullable
        DeviceIdentity findIdentity();

        /** Returns whether {@link #findIdentity} may be trusted after a timeout. */
        boolean hasCaughtUp();

        /** Returns whether credentials that are not valid may become so. */
        boolean mayBecomeValid();
    }

    /** Sends the answer to one request, unless the monotonic deadline passes first. */
    @FunctionalInterface
    interface ReplySender {
        void sendReply(Downlink message, long writeDeadlineNanos);
    }

    LoginCheck startLogin(String deviceId, byte[] password);

    boolean isRevoked(DeviceIdentity device);

    /** @param link pushes to the device's newest subscribed connection */
    void submitUplink(DeviceIdentity device, Uplink message, DeviceLink link, ReplySender replies);

    /** Returns the clock of all write deadlines. */
    long getMonotonicNanos();
}
