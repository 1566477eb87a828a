package io.gridshed.protocol.credential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.gridshed.protocol.RandomMessages;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeviceKeyDeriverTest {
    private final DeviceKeyDeriver deriver =
            new DeviceKeyDeriver(List.of(new Secret(new byte[Secret.LENGTH], Secret.Scope.SHARED)));

    /** A change of this value would lock out every installed device. */
    @Test
    void keepsItsDerivation() {
        assertThat(HexFormat.of().formatHex(deriver.deriveKey("d1", 1))).isEqualTo("af3157231b5b007c75fe6df9858052a2");
    }

    @Test
    void derivesAnotherKeyForEachDeviceGenerationAndSecret() {
        assertThat(Stream.of(
                                deriver.deriveKey("d1", 1),
                                deriver.deriveKey("d2", 1),
                                deriver.deriveKey("d1", 2),
                                new DeviceKeyDeriver(List.of(
                                                new Secret(new RandomMessages(1).drawBytes(32), Secret.Scope.SHARED)))
                                        .deriveKey("d1", 1))
                        .map(HexFormat.of()::formatHex))
                .doesNotHaveDuplicates();
    }

    @Test
    void refusesShortSecret() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Secret(new byte[16], Secret.Scope.ROOT))
                .withMessageContaining("length=16");
    }
}
