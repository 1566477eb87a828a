package io.gridshed.protocol.session;

import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.UploadReply;
import org.jspecify.annotations.Nullable;

/** A datagram that a device has decoded. It does not refer to the received array. */
public sealed interface FromNode {
    /** Returns the number that the device gave to the session or handshake; see {@link DeviceEndpoint}. */
    int sessionNumber();

    /** Returns the authentic release token in this datagram, if it has one. It may be a replay of any age. */
    default @Nullable ReleaseToken releaseToken() {
        return null;
    }

    /** An unauthenticated challenge. */
    record HelloReply(
            int sessionNumber,
            int helloNumber,
            Challenge challenge,
            @Nullable ReleaseToken releaseToken) implements FromNode {}

    /** An unauthenticated statement that the node does not know the device. */
    record UnknownDevice(int sessionNumber, int helloNumber) implements FromNode {}

    /**
     * An unauthenticated statement that the node has no session for a request.
     *
     * @param challenge replaces a hello. It is null without an authentic token, since the device's old Sender ID may then
     *     name another device.
     */
    record NoSession(
            int sessionNumber,
            int requestNumber,
            @Nullable ReleaseToken releaseToken,
            @Nullable Challenge challenge) implements FromNode {}

    /** An authentic reply to a sync. It may be a duplicate. */
    record SyncResponse(int sessionNumber, DeviceSession session, int requestNumber, SyncReply reply)
            implements FromNode {}

    /** An authentic reply to an upload. It may be a duplicate. */
    record UploadResponse(int sessionNumber, DeviceSession session, int requestNumber, UploadReply reply)
            implements FromNode {}

    /** An authentic push. It may be a replay; see {@link DeviceSession#acceptPush}. */
    record Push(int sessionNumber, DeviceSession session, long partialIv, long token, Command command)
            implements FromNode {}
}
