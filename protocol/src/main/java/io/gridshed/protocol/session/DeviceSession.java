package io.gridshed.protocol.session;

import io.gridshed.protocol.oscore.OscoreContext;
import io.gridshed.protocol.oscore.ReplayWindow;
import org.jspecify.annotations.Nullable;

/**
 * A device's side of one session, from its challenge on. It lives in memory only: after a reboot the device repeats the
 * handshake. Not thread-safe.
 */
public final class DeviceSession {
    /** The token counter has one bit for the kind of request and one for the port; the rest is the request number. */
    static final int MAX_REQUEST_NUMBER = SessionFormat.TOKEN_COUNTER_MASK >>> 2;

    final OscoreContext context;
    final byte[] idContext;

    /** Derived on the first backlog upload. */
    @Nullable
    OscoreContext backlogContext;

    private int nextRequestNumber;
    private long pushWindow = ReplayWindow.EMPTY;
    private boolean isEstablished;

    DeviceSession(OscoreContext context, byte[] idContext) {
        this.context = context;
        this.idContext = idContext;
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
