package io.gridshed.protocol.session;

import io.gridshed.protocol.crypto.AesBlockCipher;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * What all endpoints of one node process share: the key that authenticates its server nonces, and the Partial IV counter
 * of its backlog replies. It is never stored or sent, so no other process accepts this one's challenges. Thread-safe.
 */
public final class ProcessSecret {
    private static final long MAX_PARTIAL_IV = (1L << 40) - 1;

    private final long keyHigh;
    private final long keyLow;
    private final AtomicLong nextBacklogPartialIv = new AtomicLong();

    /** {@code random} is a {@link java.security.SecureRandom}, except in a simulation. */
    public ProcessSecret(RandomGenerator random) {
        keyHigh = random.nextLong();
        keyLow = random.nextLong();
    }

    AesBlockCipher createTagCipher() {
        var cipher = new AesBlockCipher();
        cipher.setKey(keyHigh, keyLow);
        return cipher;
    }

    long takeBacklogPartialIv() {
        long partialIv = nextBacklogPartialIv.getAndIncrement();
        if (partialIv > MAX_PARTIAL_IV) {
            throw new IllegalStateException("backlog partialIv=" + partialIv + " exceeds 40 bits; restart the node");
        }
        return partialIv;
    }
}
