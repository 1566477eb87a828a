package io.gridshed.protocol.session;

import static io.gridshed.protocol.session.SessionFixture.DEVICE_INDEX;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadReply;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.MqttBinding;
import io.gridshed.protocol.mqtt.Uplink;
import io.gridshed.protocol.oscore.ContextView;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the examples in docs/reference/device-protocol.md equal to what the code produces. */
class ProtocolDocumentTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final NodeList NODES = NodeList.parseNodes(
            "n1.example.net:7004/7005/7006 n2.example.net:7004/7005/7006 n3.example.net:7004/7005/7006");
    private static final SequenceNumber IDLE = new SequenceNumber(1, 4);
    private static final SequenceNumber CURTAILED = new SequenceNumber(1, 9);
    private static final SyncRequest REQUEST = new SyncRequest(
            new DeviceStatus(IDLE, false, false, 0, 3_600_000, 60_000, 1500),
            true,
            false,
            80,
            2,
            NODES.getVersion(),
            null);
    private static final SyncReply REPLY = new SyncReply.Current(
            NOW_MILLIS, new Command(DesiredState.createIdle(IDLE), NOW_MILLIS + 10_000), UploadCredit.NONE, null);
    private static final Command COMMAND = new Command(
            new DesiredState(
                    CURTAILED,
                    "E1",
                    1,
                    new Action.SetpointOffset(20),
                    new ComfortLimit(0, 280),
                    0,
                    NOW_MILLIS + 720_000),
            NOW_MILLIS + 15_000);
    private static final DeviceStatus STATUS = new DeviceStatus(CURTAILED, true, false, 0, 3_607_500, 65_000, 300);
    private static final ReadingChunk CHUNK = ReadingChunk.encodeAll(
                    300,
                    List.of(
                            new Reading(NOW_MILLIS - 600_000, 125, 0, IDLE),
                            new Reading(NOW_MILLIS - 300_000, 120, 0, IDLE)))
            .getFirst();
    private static final UploadReply STORED = new UploadReply(NOW_MILLIS - 600_000, 2, UploadCredit.NONE);

    private final List<String> lines = new ArrayList<>();

    @Test
    void showsTheCoapExchange() throws IOException {
        var fixture = new SessionFixture(1);
        addBytes("key", SessionFixture.DEVICE_KEY);
        byte[] hello = addBytes("hello", fixture.writeHello(SessionFixture.DEVICE_ID));
        addBytes("challenge", fixture.answerHello(hello));
        DeviceSession session = fixture.openSession(fixture.requestChallenge(), 0x1122334455667788L);
        ContextView context = session;
        addBytes("ID Context", session.encodeIdContext());
        addLine("Sender Key", "%016x%016x".formatted(context.senderKeyHigh(), context.senderKeyLow()));
        addLine("Recipient Key", "%016x%016x".formatted(context.recipientKeyHigh(), context.recipientKeyLow()));
        addLine("Common IV", "%016x%010x".formatted(context.commonIvHigh(), context.commonIvLow()));
        addPayload("sync payload", output -> PayloadWriter.writeSyncRequest(output, REQUEST));
        var sync = (FromDevice.Sync) fixture.verifyAtNode(addBytes("sync", fixture.writeSync(session, REQUEST)));
        addPayload("reply payload", output -> PayloadWriter.writeSyncReply(output, REPLY));
        addBytes("reply", fixture.writeSyncReply(sync, REPLY));
        session.markEstablished();
        addPayload("push payload", output -> PayloadWriter.writeCommand(output, COMMAND));
        var push = (FromNode.Push) fixture.decodeAtDevice(addBytes("push", fixture.writePush(COMMAND)), session);
        addPayload("confirm payload", output -> PayloadWriter.writeDeviceStatus(output, STATUS));
        addBytes("confirm", fixture.writeConfirmation(push, STATUS));
        addBytes("upload payload", CHUNK.getEncoded());
        fixture.device.writeUpload(session, CHUNK, fixture.output);
        var upload = (FromDevice.Upload) fixture.verifyAtNode(addBytes("upload", fixture.output.toByteArray()));
        addPayload("stored payload", output -> PayloadWriter.writeUploadReply(output, STORED));
        fixture.node.writeUploadReply(upload.handle(), DEVICE_INDEX, STORED, fixture.output);
        addBytes("stored", fixture.output.toByteArray());

        assertDocumentContainsLines();
    }

    @Test
    void showsTheReleaseToken() throws IOException {
        var token = new ReleaseToken(new SequenceNumber(1, 12), NOW_MILLIS + 60_000);
        addBytes("key", SessionFixture.DEVICE_KEY);
        addPayload(
                "token",
                output -> new ReleaseTokenCipher().writeToken(SessionFixture.DEVICE_KEY, token, 0xA1B2C3D4, output));

        assertDocumentContainsLines();
    }

    @Test
    void showsTheMqttExchange() throws IOException {
        var binding = new MqttBinding(SessionFixture.DEVICE_ID);
        Stream.of(
                        binding.encodeUplink(new Uplink.Sync(1, REQUEST)),
                        binding.encodeDownlink(new Downlink.SyncResponse(1, REPLY)),
                        binding.encodeDownlink(new Downlink.Push(COMMAND)),
                        binding.encodeUplink(new Uplink.PushResponse(new Confirmation(STATUS))),
                        binding.encodeUplink(new Uplink.Upload(CHUNK)),
                        binding.encodeDownlink(new Downlink.UploadResponse(STORED)),
                        binding.encodeDownlink(new Downlink.SyncResponse(2, new SyncReply.Unavailable(500))),
                        binding.encodeDownlink(new Downlink.SyncResponse(3, new SyncReply.Redirect(NODES))))
                .forEach(
                        publication -> lines.add(publication.topic() + " " + new String(publication.payload(), UTF_8)));

        assertDocumentContainsLines();
    }

    @Test
    void showsTheNodeOrder() throws IOException {
        addLine("list", NODES.toString());
        addLine("version", Integer.toUnsignedString(NODES.getVersion()));
        addLine(
                SessionFixture.DEVICE_ID,
                String.join(
                        " ",
                        IntStream.range(0, 3)
                                .mapToObj(rank -> NODES.getRankedNode(SessionFixture.DEVICE_ID, rank)
                                        .host())
                                .toList()));

        assertDocumentContainsLines();
    }

    private void addPayload(String label, Consumer<ByteWriter> writer) {
        var output = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
        writer.accept(output);
        addBytes(label, output.toByteArray());
    }

    private byte[] addBytes(String label, byte[] bytes) {
        addLine(label, HexFormat.of().formatHex(bytes));
        return bytes;
    }

    private void addLine(String label, String text) {
        lines.add("%-16s %s".formatted(label, text));
    }

    private void assertDocumentContainsLines() throws IOException {
        String block = "```text\n" + String.join("\n", lines) + "\n```";
        assertThat(Files.readString(Path.of("../docs/reference/device-protocol.md")))
                .withFailMessage("docs/reference/device-protocol.md lacks this block:%n%s", block)
                .contains(block);
    }
}
