package io.gridshed.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import io.gridshed.protocol.RandomMessages;
import java.util.List;
import org.bouncycastle.crypto.engines.AESEngine;
import org.bouncycastle.crypto.params.KeyParameter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class AesEngineTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void usesOpenSslOnLinux() {
        assertThat(AesEngine.createEngine()).isInstanceOf(OpenSslAesEngine.class);
    }

    @Test
    void bothEnginesAgreeWithBouncyCastleWhenEveryMessageHasANewKey() {
        var random = new RandomMessages(3);
        var reference = AESEngine.newInstance();
        List<AesEngine> engines = List.of(new OpenSslAesEngine(), new JceAesEngine());
        for (int count = 0; count < 2000; count++) {
            byte[] key = random.drawBytes(16);
            byte[] input = random.drawBytes(48);
            byte[] expected = new byte[input.length];
            reference.init(true, new KeyParameter(key));
            reference.processBlocks(input, 0, 3, expected, 0);

            for (AesEngine engine : engines) {
                byte[] output = new byte[input.length];
                engine.setKey(AesBlockCipher.getLong(key, 0), AesBlockCipher.getLong(key, 8));
                engine.encryptBlocks(input, input.length, output);

                assertThat(output).isEqualTo(expected);
            }
        }
    }

    @Test
    void refusesAnOutputThatIsShorterThanTheInput() {
        var engine = new OpenSslAesEngine();
        engine.setKey(0, 0);

        assertThatIndexOutOfBoundsException().isThrownBy(() -> engine.encryptBlocks(new byte[32], 32, new byte[16]));
    }
}
