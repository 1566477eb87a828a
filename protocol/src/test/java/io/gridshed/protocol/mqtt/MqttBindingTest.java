package io.gridshed.protocol.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.protocol.RandomMessages;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.wire.MalformedMessageException;
import java.util.List;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MqttBindingTest {
    private final MqttBinding binding = new MqttBinding("d1");

    @Property(seed = "1", tries = 150)
    void decodesWhatItEncodesAndSurvivesCorruption(@ForAll long seed) {
        var random = new RandomMessages(seed);
        SyncRequest request = random.drawSyncRequest();
        var primaryRequest = new SyncRequest(
                request.status(),
                true,
                false,
                request.roundTripMillis(),
                request.bufferedReadingCount(),
                request.nodeListVersion(),
                null);
        for (Uplink message : List.of(
                new Uplink.Sync(random.drawInt(Integer.MAX_VALUE), primaryRequest),
                new Uplink.PushResponse(new Confirmation(random.drawStatus())),
                new Uplink.Upload(random.drawChunk()))) {
            checkCodec(random, message, binding::encodeUplink, binding::decodeUplink);
        }
        for (Downlink message : List.of(
                new Downlink.Push(random.drawCommand()),
                new Downlink.SyncResponse(random.drawInt(Integer.MAX_VALUE), random.drawSyncReply()),
                new Downlink.UploadResponse(random.drawUploadReply()),
                new Downlink.ErrorReport("\"cause\""))) {
            checkCodec(random, message, binding::encodeDownlink, binding::decodeDownlink);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    devices/d1/up/sync | '' | expected a JSON object
    devices/d1/up/sync | [] | expected a JSON object
    devices/d1/up/sync | {} {} | not valid JSON
    devices/d1/up/sync | {"epoch":1,"epoch":2} | Duplicate field
    devices/d1/up/sync | {"a":[[[[[[[[[]]]]]]]]]} | nesting depth
    devices/d1/up/sync | {"epoch":"1"} | field epoch must be a 64-bit integer
    devices/d1/up/sync | {"epoch":1.5} | field epoch must be a 64-bit integer
    devices/d1/up/sync | {"epoch":1e400} | field epoch must be a 64-bit integer
    devices/d1/up/sync | {"epoch":-1,"index":1} | epoch=-1
    devices/d1/up/confirm | {"epoch":1,"index":1,"uptime_ms":0,"power_w":"0"} | field power_w must be a number
    devices/d1/up/readings | {"interval_s":60,"first_interval_start_ms":0,"readings":[]} | readingCount=0
    devices/d1/up/readings | {"interval_s":60,"first_interval_start_ms":0,"readings":[{}]} | field energy_wh is missing
    devices/d1/up/readings | {"interval_s":60,"first_interval_start_ms":1,"readings":[{"energy_wh":1}]} | whole second
    devices/d1/down/desired | {} | topic=devices/d1/down/desired is not
    devices/d2/up/sync | {} | topic=devices/d2/up/sync is not
    """)
    void namesTheCauseOfARefusal(String topic, String payload, String expectedText) {
        assertThatThrownBy(() -> binding.decodeUplink(new Publication(topic, payload.getBytes(UTF_8))))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining(expectedText);
    }

    @Test
    void refusesOversizedPayload() {
        var publication = new Publication("devices/d1/up/sync", new byte[MqttBinding.MAX_PAYLOAD_LENGTH + 1]);
        assertThatThrownBy(() -> binding.decodeUplink(publication)).hasMessageContaining("length=65537");
    }

    @Test
    void takesTheReadingsThatFitOneChunk() {
        String payload = "{\"interval_s\":60,\"first_interval_start_ms\":0,\"readings\":["
                + "{\"energy_wh\":5},".repeat(2000) + "{\"energy_wh\":5}]}";
        var upload = (Uplink.Upload)
                binding.decodeUplink(new Publication("devices/d1/up/readings", payload.getBytes(UTF_8)));
        assertThat(upload.chunk().getReadingCount()).isEqualTo(ReadingChunk.MAX_READING_COUNT);
    }

    @Test
    void ownsNoTopicOfAnotherDevice() {
        assertThat(List.of("#", "devices/#", "devices/+/down/#", "devices/d10/down/#", "devices/d1"))
                .noneMatch(binding::ownsTopic);
        assertThat(binding.ownsTopic(new MqttBinding("d1/down").getDownlinkFilter()))
                .isFalse();
        assertThat(new MqttBinding("a/+#%").getDownlinkFilter()).isEqualTo("devices/a%2F%2B%23%25/down/#");
    }

    @Test
    void acceptsOnlyTheDeviceKeyAsPassword() {
        byte[] key = {1, (byte) 0xAB};
        assertThat(MqttBinding.isPasswordValid(key, "01ab".getBytes(UTF_8))).isTrue();
        assertThat(List.of("", "01", "01ac", "01ab00"))
                .noneMatch(password -> MqttBinding.isPasswordValid(key, password.getBytes(UTF_8)));
    }

    private static <T> void checkCodec(
            RandomMessages random, T message, Function<T, Publication> encoder, Function<Publication, T> decoder) {
        Publication publication = encoder.apply(message);
        assertThat(decoder.apply(publication)).isEqualTo(message);
        for (int attempt = 0; attempt < 15; attempt++) {
            try {
                assertThat(decoder.apply(
                                new Publication(publication.topic(), random.corruptBytes(publication.payload()))))
                        .hasSameClassAs(message);
            } catch (MalformedMessageException e) {
                assertThat(e).message().isNotBlank();
            }
        }
    }
}
