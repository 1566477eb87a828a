package io.gridshed.protocol.session;

import io.gridshed.protocol.oscore.ContextView;
import io.gridshed.protocol.oscore.OscoreId;
import io.gridshed.protocol.oscore.ReplayWindow;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A node's sessions, at 72 bytes each in pages that are allocated on first use. The owner addresses them by slot: a
 * dense number that stays bound to one device index for the life of the process. A negative slot has no
 * session and server nonce 0. Not thread-safe.
 */
public final class SessionTable {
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
    private static final int WORD_COUNT = 9;

    private static final int COUNTER_BITS = SessionFormat.TOKEN_COUNTER_BITS;
    private static final int COUNTER_MASK = SessionFormat.TOKEN_COUNTER_MASK;
    private static final int PAGE_SHIFT = 12;
    private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;
    private static final long[] EMPTY_PAGE = new long[WORD_COUNT << PAGE_SHIFT];

    private final LoadedContext loadedContext = new LoadedContext();
    private long[] @Nullable [] pages = new long[0][];
    private int sessionCount;

    public boolean hasSession(int slot) {
        return (getWord(slot, COMMON_IV_LOW_AND_PARTIAL_IV) & COUNTER_MASK) != 0;
    }

    public int getSessionCount() {
        return sessionCount;
    }

    /** Ends the session, if any. Call it when the device's key is revoked. The device then repeats the handshake. */
    public void closeSession(int slot) {
        if (hasSession(slot)) {
            int offset = getOffset(slot);
            Arrays.fill(getPage(slot), offset, offset + SENDER_ID_AND_SERVER_NONCE, 0);
            sessionCount--;
        }
    }

    /** Returns the server nonce of the present or last session, or 0. */
    public int getServerNonce(int slot) {
        return (int) getWord(slot, SENDER_ID_AND_SERVER_NONCE) & COUNTER_MASK;
    }

    void installSession(int slot, int serverNonce, ContextView context) {
        closeSession(slot);
        int pageIndex = slot >>> PAGE_SHIFT;
        if (pageIndex >= pages.length) {
            pages = Arrays.copyOf(pages, pageIndex + 1);
        }
        if (pages[pageIndex] == null) {
            pages[pageIndex] = new long[EMPTY_PAGE.length];
        }
        setWord(slot, SENDER_KEY_HIGH, context.senderKeyHigh());
        setWord(slot, SENDER_KEY_LOW, context.senderKeyLow());
        setWord(slot, RECIPIENT_KEY_HIGH, context.recipientKeyHigh());
        setWord(slot, RECIPIENT_KEY_LOW, context.recipientKeyLow());
        setWord(slot, COMMON_IV_HIGH, context.commonIvHigh());
        setWord(slot, COMMON_IV_LOW_AND_PARTIAL_IV, context.commonIvLow() << COUNTER_BITS | 1);
        setWord(slot, SENDER_ID_AND_SERVER_NONCE, OscoreId.getValue(context.senderId()) << COUNTER_BITS | serverNonce);
        setWord(slot, REQUEST_WINDOW, ReplayWindow.EMPTY);
        setWord(slot, CONFIRMATION_WINDOW, ReplayWindow.EMPTY);
        sessionCount++;
    }

    /** The result is valid until the next call. */
    ContextView loadContext(int slot, int deviceIndex) {
        System.arraycopy(getPage(slot), getOffset(slot), loadedContext.words, 0, loadedContext.words.length);
        loadedContext.deviceIndex = deviceIndex;
        return loadedContext;
    }

    /** Returns an unused Partial IV. Taking the last one closes the session, so load the context first. */
    int takePartialIv(int slot) {
        long word = getWord(slot, COMMON_IV_LOW_AND_PARTIAL_IV);
        int partialIv = (int) word & COUNTER_MASK;
        if (partialIv == COUNTER_MASK) {
            closeSession(slot);
        } else {
            setWord(slot, COMMON_IV_LOW_AND_PARTIAL_IV, word + 1);
        }
        return partialIv;
    }

    long getRequestWindow(int slot) {
        return getWord(slot, REQUEST_WINDOW);
    }

    void setRequestWindow(int slot, long window) {
        setWord(slot, REQUEST_WINDOW, window);
    }

    /** Returns the window over the Partial IVs of the pushes that have been answered. */
    long getConfirmationWindow(int slot) {
        return getWord(slot, CONFIRMATION_WINDOW);
    }

    void setConfirmationWindow(int slot, long window) {
        setWord(slot, CONFIRMATION_WINDOW, window);
    }

    private long getWord(int slot, int word) {
        return getPage(slot)[getOffset(slot) + word];
    }

    /** The slot's page must be allocated. */
    private void setWord(int slot, int word, long value) {
        getPage(slot)[getOffset(slot) + word] = value;
    }

    private long[] getPage(int slot) {
        int pageIndex = slot >>> PAGE_SHIFT;
        long[] page = pageIndex < pages.length ? pages[pageIndex] : null;
        return page == null ? EMPTY_PAGE : page;
    }

    private static int getOffset(int slot) {
        return (slot & PAGE_MASK) * WORD_COUNT;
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
