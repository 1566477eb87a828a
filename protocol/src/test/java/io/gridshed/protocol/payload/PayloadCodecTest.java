package io.gridshed.protocol.payload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.protocol.RandomMessages;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.protocol.wire.MalformedMessageException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.BiConsumer;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PayloadCodecTest {
    @Property(seed = "1", tries = 500)
    void decodesWhatItEncodesAndSurvivesCorruption(@ForAll long seed) {
        var random = new RandomMessages(seed);
        checkCodec(random, random.drawCommand(), PayloadWriter::writeCommand, PayloadReader::readCommand);
        checkCodec(random, random.drawStatus(), PayloadWriter::writeDeviceStatus, PayloadReader::readDeviceStatus);
        checkCodec(random, random.drawSyncRequest(), PayloadWriter::writeSyncRequest, PayloadReader::readSyncRequest);
        checkCodec(random, random.drawSyncReply(), PayloadWriter::writeSyncReply, PayloadReader::readSyncReply);
        checkCodec(
                random, random.drawAcknowledgingReply(), PayloadWriter::writeSyncReply, PayloadReader::readSyncReply);
        checkCodec(random, random.drawUploadReply(), PayloadWriter::writeUploadReply, PayloadReader::readUploadReply);
    }

    @Property(seed = "2", tries = 100)
    void neverTakesOneKindOfReplyForTheOther(@ForAll long seed) {
        var random = new RandomMessages(seed);
        byte[] syncReply = encodePayload(random.drawSyncReply(), PayloadWriter::writeSyncReply);
        byte[] uploadReply = encodePayload(random.drawUploadReply(), PayloadWriter::writeUploadReply);

        assertThatThrownBy(() -> PayloadReader.readUploadReply(new ByteReader().openRange(syncReply)))
                .isInstanceOf(MalformedMessageException.class);
        assertThatThrownBy(() -> PayloadReader.readSyncReply(new ByteReader().openRange(uploadReply)))
                .isInstanceOf(MalformedMessageException.class);
    }

    @Test
    void carriesGrantAfterTheRequiredFieldsOfReply() {
        var random = new RandomMessages(1);
        var reply = new SyncReply.Current(1000, random.drawCommand(), UploadCredit.NONE, null, 20_000, null);
        checkCodec(random, reply, PayloadWriter::writeSyncReply, PayloadReader::readSyncReply);
    }

    @Test
    void refusesVarintOverSixtyFourBits() {
        var reader = new ByteReader().openRange(HexFormat.of().parseHex("ffffffffffffffffff02"));
        assertThatThrownBy(reader::readVarint).hasMessageContaining("exceeds 64 bits");
    }

    private static <T> void checkCodec(
            RandomMessages random, T message, BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
        byte[] encoded = encodePayload(message, writer);
        assertThat(reader.apply(new ByteReader().openRange(encoded))).isEqualTo(message);
        assertThat(reader.apply(new ByteReader().openRange(Arrays.copyOf(encoded, encoded.length + 3))))
                .isEqualTo(message);
        assertThatThrownBy(() -> reader.apply(new ByteReader().openRange(encoded, 0, encoded.length - 1)))
                .isInstanceOf(MalformedMessageException.class);
        for (int attempt = 0; attempt < 20; attempt++) {
            try {
                T decoded = reader.apply(new ByteReader().openRange(random.corruptBytes(encoded)));
                assertThat(reader.apply(new ByteReader().openRange(encodePayload(decoded, writer))))
                        .isEqualTo(decoded);
            } catch (MalformedMessageException e) {
                assertThat(e).message().isNotBlank();
            }
        }
    }

    private static <T> byte[] encodePayload(T message, BiConsumer<ByteWriter, T> writer) {
        var output = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
        writer.accept(output, message);
        return output.toByteArray();
    }
}
