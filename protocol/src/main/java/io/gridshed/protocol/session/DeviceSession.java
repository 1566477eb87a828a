package io.gridshed.protocol.session;

import io.gridshed.protocol.oscore.ContextView;
import io.gridshed.protocol.oscore.OscoreContext;
import io.gridshed.protocol.oscore.ReplayWindow;
import org.jspecify.annotations.Nullable;

/**
 * A device's side of one session, from its challenge on. It lives in memory only: after a reboot the device repeats the
 * handshake. Not thread-safe.
 */
public final class DeviceSession implements ContextView {
    /** The token counter has one bit for the kind of request and one for the port; the rest is the request number. */
    static final int MAX_REQUEST_NUMBER = SessionFormat.TOKEN_COUNTER_MASK >>> 2;

    // The fields of its OscoreContext and IdContext. As objects of their own, they would cost a simulator 48 bytes and
    // two cache misses.
    private final long senderId;
    private final long senderKeyHigh;
    private final long senderKeyLow;
    private final long recipientId;
    private final long recipientKeyHigh;
    private final long recipientKeyLow;
    private final long commonIvHigh;
    private final long commonIvLow;
    private final int serverNonce;
    private final long challengeTag;
    private final long deviceNonce;

    /** Derived on the first backlog upload. */
    @Nullable
    OscoreContext backlogContext;

    private int nextRequestNumber;
    private long pushWindow = ReplayWindow.EMPTY;
    private boolean isEstablished;

    DeviceSession(OscoreContext context, IdContext idContext) {
        senderId = context.senderId();
        senderKeyHigh = context.senderKeyHigh();
        senderKeyLow = context.senderKeyLow();
        recipientId = context.recipientId();
        recipientKeyHigh = context.recipientKeyHigh();
        recipientKeyLow = context.recipientKeyLow();
        commonIvHigh = context.commonIvHigh();
        commonIvLow = context.commonIvLow();
        serverNonce = idContext.serverNonce();
        challengeTag = idContext.tag();
        deviceNonce = idContext.deviceNonce();
    }

    @Override
    public long senderId() {
        return senderId;
    }

    @Override
    public long senderKeyHigh() {
        return senderKeyHigh;
    }

    @Override
    public long senderKeyLow() {
        return senderKeyLow;
    }

    @Override
    public long recipientId() {
        return recipientId;
    }

    @Override
    public long recipientKeyHigh() {
        return recipientKeyHigh;
    }

    @Override
    public long recipientKeyLow() {
        return recipientKeyLow;
    }

    @Override
    public long commonIvHigh() {
        return commonIvHigh;
    }

    @Override
    public long commonIvLow() {
        return commonIvLow;
    }

    /** Loads this object into the cache, and returns a value that depends on the loads and on no key. */
    public long prefetchFields() {
        return senderId + challengeTag + (isEstablished ? 1 : 0);
    }

    byte[] encodeIdContext() {
        return new IdContext(serverNonce, challengeTag, recipientId, deviceNonce).encodeBytes();
    }

    /** Returns whether the node has proved that it holds this session. */
    public boolean isEstablished() {
        return isEstablished;
    }

    /** Call this on a sync reply. From then on, requests to the device port omit the ID Context. */
    public void markEstablished() {
        isEstablished = true;
    }

    /** Returns whether the request numbers are used up, so that the device must repeat the handshake. */
    public boolean isExhausted() {
        return nextRequestNumber > MAX_REQUEST_NUMBER;
    }

    /**
     * Returns true once for each push of this session. The device must not act on a push or confirm it otherwise: a
     * second confirmation would reuse the push's AEAD nonce.
     */
    public boolean acceptPush(FromNode.Push push) {
        if (push.session() != this || !ReplayWindow.isFresh(pushWindow, push.partialIv())) {
            return false;
        }
        pushWindow = ReplayWindow.markReceived(pushWindow, push.partialIv());
        return true;
    }

    /** The request number is the Partial IV, in both of the session's security contexts. */
    int takeRequestNumber() {
        if (isExhausted()) {
            throw new IllegalStateException("requestNumber=" + nextRequestNumber + " exceeds " + MAX_REQUEST_NUMBER);
        }
        return nextRequestNumber++;
    }
}
