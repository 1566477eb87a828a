package io.gridshed.protocol.crypto;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/** AES through the public API, which allocates and also expands the decryption key at every change of key. */
final class JceAesEngine implements AesEngine {
    private final Cipher cipher;
    private final byte[] key = new byte[AesBlockCipher.BLOCK_LENGTH];
    private final byte[] inputBlock = new byte[AesBlockCipher.BLOCK_LENGTH];
    private final byte[] outputBlock = new byte[AesBlockCipher.BLOCK_LENGTH];

    @SuppressWarnings("InsecureCryptoUsage") // ECB is the bare block function, on which CCM is built.
    JceAesEngine() {
        try {
            cipher = Cipher.getInstance("AES/ECB/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("The JDK lacks algorithm=AES/ECB/NoPadding", e);
        }
    }

    @Override
    public void setKey(long keyHigh, long keyLow) {
        AesBlockCipher.putLong(key, 0, keyHigh);
        AesBlockCipher.putLong(key, Long.BYTES, keyLow);
        try {
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES refused a 128-bit key", e);
        }
    }

    @Override
    public void encryptBlock(long high, long low, long[] output) {
        AesBlockCipher.putLong(inputBlock, 0, high);
        AesBlockCipher.putLong(inputBlock, Long.BYTES, low);
        encryptBlocks(inputBlock, AesBlockCipher.BLOCK_LENGTH, outputBlock);
        output[0] = AesBlockCipher.getLong(outputBlock, 0);
        output[1] = AesBlockCipher.getLong(outputBlock, Long.BYTES);
    }

    @Override
    public void encryptBlocks(byte[] input, int length, byte[] output) {
        try {
            cipher.update(input, 0, length, output, 0);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES output of length=" + output.length + " is below " + length, e);
        }
    }
}
