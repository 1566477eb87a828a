package io.gridshed.protocol.crypto;

/** AES-128 encryption of whole blocks, under a key that may change with every message. Not thread-safe. */
sealed interface AesEngine permits OpenSslAesEngine, JceAesEngine {
    /** Returns the fastest engine that this host has. */
    static AesEngine createEngine() {
        return OpenSslAesEngine.isAvailable() ? new OpenSslAesEngine() : new JceAesEngine();
    }

    /** The key is a pair of big-endian longs. */
    void setKey(long keyHigh, long keyLow);

    /** Encrypts one block. It and {@code output} are pairs of big-endian longs. */
    void encryptBlock(long high, long low, long[] output);

    /** Encrypts the whole blocks in {@code input[0..length)} independently. */
    void encryptBlocks(byte[] input, int length, byte[] output);
}
