package io.gridshed.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.RandomMessages;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.engines.AESEngine;
import org.bouncycastle.crypto.modes.CCMBlockCipher;
import org.bouncycastle.crypto.params.AEADParameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.junit.jupiter.api.Test;

class AesCcmTest {
    private final AesCcm ccm = new AesCcm();

    @Test
    void agreesWithBouncyCastleOnEveryLength() throws InvalidCipherTextException {
        var random = new RandomMessages(1);
        for (int length = 0; length <= AesCcm.MAX_PLAINTEXT_LENGTH; length++) {
            byte[] key = random.drawBytes(16);
            byte[] nonce = random.drawBytes(13);
            byte[] associatedData = random.drawBytes(length % (AesCcm.MAX_ASSOCIATED_DATA_LENGTH + 1));
            byte[] plaintext = random.drawBytes(length);
            var reference = CCMBlockCipher.newInstance(AESEngine.newInstance());
            reference.init(true, new AEADParameters(new KeyParameter(key), 64, nonce, associatedData));
            byte[] expected = new byte[length + AesCcm.TAG_LENGTH];
            reference.doFinal(expected, reference.processBytes(plaintext, 0, length, expected, 0));

            int offset = length % 7;
            byte[] data = random.drawBytes(offset + expected.length);
            System.arraycopy(plaintext, 0, data, offset, length);
            setParameters(key, nonce, associatedData);
            ccm.encryptInPlace(data, offset, length);

            assertThat(Arrays.copyOfRange(data, offset, data.length))
                    .as("length=%d", length)
                    .isEqualTo(expected);
            assertThat(ccm.decryptInPlace(data, offset, length)).isTrue();
            assertThat(Arrays.copyOfRange(data, offset, offset + length)).isEqualTo(plaintext);
        }
    }

    @Test
    void refusesEveryFlippedBitOfKeyNonceAssociatedDataAndCiphertext() {
        var random = new RandomMessages(2);
        byte[] key = random.drawBytes(16);
        byte[] nonce = random.drawBytes(13);
        byte[] associatedData = random.drawBytes(23);
        byte[] ciphertext = random.drawBytes(35 + AesCcm.TAG_LENGTH);
        setParameters(key, nonce, associatedData);
        ccm.encryptInPlace(ciphertext, 0, 35);
        for (byte[] input : List.of(key, nonce, associatedData, ciphertext)) {
            for (int bit = 0; bit < input.length * 8; bit++) {
                input[bit / 8] ^= (byte) (1 << (bit % 8));
                setParameters(key, nonce, associatedData);
                assertThat(ccm.decryptInPlace(ciphertext.clone(), 0, 35)).isFalse();
                input[bit / 8] ^= (byte) (1 << (bit % 8));
            }
        }
    }

    private void setParameters(byte[] key, byte[] nonce, byte[] associatedData) {
        ccm.setKey(AesBlockCipher.getLong(key, 0), AesBlockCipher.getLong(key, 8));
        ccm.setNonce(AesBlockCipher.getLong(nonce, 0), AesBlockCipher.getLong(nonce, 5));
        ccm.setAssociatedData(associatedData, associatedData.length);
    }
}
