package io.gridshed.protocol.session;

import io.gridshed.protocol.oscore.ContextView;
import io.gridshed.protocol.oscore.OscoreId;
import io.gridshed.protocol.oscore.ReplayWindow;

/**
 * A node's sessions, in the first {@link #WORD_COUNT} words of its records. The owner addresses them by slot: a
 * dense number that stays bound to one device index for the life of the process. A negative slot has no
 * session and server nonce 0. Not thread-safe.
 */
public final class SessionTable {
    public static final int WORD_COUNT = 9;

    private static final int SENDER_KEY_HIGH = 0;
    private static final int SENDER_KEY_LOW = 1;
    private static final int RECIPIENT_KEY_HIGH = 2;
    private static final int RECIPIENT_KEY_LOW = 3;
    private static final int COMMON_IV_HIGH = 4;

    /** The low 5 bytes of the Common IV, then the next Partial IV, which is 0 only in a slot without a session. */
    private static final int COMMON_IV_LOW_AND_PARTIAL_IV = 5;

    /** The node's Sender ID, then the last accepted server nonce, which outlives the session. */
    private static final int SENDER_ID_AND_SERVER_NONCE = 6;

    private static final int REQUEST_WINDOW = 7;
    private static final int CONFIRMATION_WINDOW = 8;

    private static final int COUNTER_BITS = SessionFormat.TOKEN_COUNTER_BITS;
    private static final int COUNTER_MASK = SessionFormat.TOKEN_COUNTER_MASK;

    private final LoadedContext loadedContext = new LoadedContext();
    private final SlotRecords records;
    private int sessionCount;

    public SessionTable() {
        this(new SlotRecords(WORD_COUNT));
    }

    /** @param records the owner may use their further words */
    public SessionTable(SlotRecords records) {
        this.records = records;
    }

    public boolean hasSession(int slot) {
        return (records.getWord(slot, COMMON_IV_LOW_AND_PARTIAL_IV) & COUNTER_MASK) != 0;
    }

    public int getSessionCount() {
        return sessionCount;
    }

    /** Ends the session, if any. Call it when the device's key is revoked. The device then repeats the handshake. */
    public void closeSession(int slot) {
        if (hasSession(slot)) {
            for (int word = 0; word < SENDER_ID_AND_SERVER_NONCE; word++) {
                records.setWord(slot, word, 0);
            }
            sessionCount--;
        }
    }

    /** Returns the server nonce of the present or last session, or 0. */
    public int getServerNonce(int slot) {
        return (int) records.getWord(slot, SENDER_ID_AND_SERVER_NONCE) & COUNTER_MASK;
    }

    void installSession(int slot, int serverNonce, ContextView context) {
        closeSession(slot);
        records.setWord(slot, SENDER_KEY_HIGH, context.senderKeyHigh());
        records.setWord(slot, SENDER_KEY_LOW, context.senderKeyLow());
        records.setWord(slot, RECIPIENT_KEY_HIGH, context.recipientKeyHigh());
        records.setWord(slot, RECIPIENT_KEY_LOW, context.recipientKeyLow());
        records.setWord(slot, COMMON_IV_HIGH, context.commonIvHigh());
        records.setWord(slot, COMMON_IV_LOW_AND_PARTIAL_IV, context.commonIvLow() << COUNTER_BITS | 1);
        records.setWord(
                slot, SENDER_ID_AND_SERVER_NONCE, OscoreId.getValue(context.senderId()) << COUNTER_BITS | serverNonce);
        records.setWord(slot, REQUEST_WINDOW, ReplayWindow.EMPTY);
        records.setWord(slot, CONFIRMATION_WINDOW, ReplayWindow.EMPTY);
        sessionCount++;
    }

    /** The result is valid until the next call. */
    ContextView loadContext(int slot, int deviceIndex) {
        records.copyWords(slot, loadedContext.words);
        loadedContext.deviceIndex = deviceIndex;
        return loadedContext;
    }

    /** Returns an unused Partial IV. Taking the last one closes the session, so load the context first. */
    int takePartialIv(int slot) {
        long word = records.getWord(slot, COMMON_IV_LOW_AND_PARTIAL_IV);
        int partialIv = (int) word & COUNTER_MASK;
        if (partialIv == COUNTER_MASK) {
            closeSession(slot);
        } else {
            records.setWord(slot, COMMON_IV_LOW_AND_PARTIAL_IV, word + 1);
        }
        return partialIv;
    }

    long getRequestWindow(int slot) {
        return records.getWord(slot, REQUEST_WINDOW);
    }

    void setRequestWindow(int slot, long window) {
        records.setWord(slot, REQUEST_WINDOW, window);
    }

    /** Returns the window over the Partial IVs of the pushes that have been answered. */
    long getConfirmationWindow(int slot) {
        return records.getWord(slot, CONFIRMATION_WINDOW);
    }

    void setConfirmationWindow(int slot, long window) {
        records.setWord(slot, CONFIRMATION_WINDOW, window);
    }

    private static final class LoadedContext implements ContextView {
        private final long[] words = new long[SENDER_ID_AND_SERVER_NONCE + 1];
        private int deviceIndex;

        @Override
        public long senderId() {
            return SessionFormat.packNodeSenderId(words[SENDER_ID_AND_SERVER_NONCE] >>> COUNTER_BITS);
        }

        @Override
        public long senderKeyHigh() {
            return words[SENDER_KEY_HIGH];
        }

        @Override
        public long senderKeyLow() {
            return words[SENDER_KEY_LOW];
        }

        @Override
        public long recipientId() {
            return SessionFormat.packDeviceSenderId(deviceIndex);
        }

        @Override
        public long recipientKeyHigh() {
            return words[RECIPIENT_KEY_HIGH];
        }

        @Override
        public long recipientKeyLow() {
            return words[RECIPIENT_KEY_LOW];
        }

        @Override
        public long commonIvHigh() {
            return words[COMMON_IV_HIGH];
        }

        @Override
        public long commonIvLow() {
            return words[COMMON_IV_LOW_AND_PARTIAL_IV] >>> COUNTER_BITS;
        }
    }
}
