package io.gridshed.protocol.session;

import com.sun.management.ThreadMXBean;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.wire.ByteWriter;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/**
 * Prints the CPU time and allocation of each protocol step on one thread, over many sessions in random order and without
 * sockets. It is not a test. The argument is the number of devices.
 */
public final class SessionBenchmark {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final SequenceNumber APPLIED = new SequenceNumber(1, 5000);
    private static final DeviceStatus STATUS =
            new DeviceStatus(APPLIED, true, false, 0, 9_000_000_000L, 86_400_000, 1600);
    private static final SyncRequest REQUEST = new SyncRequest(STATUS, true, false, 90, 1, 12_345, null);
    private static final Command COMMAND = new Command(
            new DesiredState(
                    APPLIED,
                    "E1",
                    1,
                    new Action.SetpointOffset(20),
                    ComfortLimit.APPLIANCE_DEFAULT,
                    0,
                    NOW_MILLIS + 700_000),
            NOW_MILLIS + 10_000);
    private static final SyncReply REPLY = new SyncReply.Current(NOW_MILLIS, COMMAND, UploadCredit.NONE, null);

    private final DeviceKeyDeriver keys =
            new DeviceKeyDeriver(List.of(new Secret(new byte[Secret.LENGTH], Secret.Scope.SHARED)));
    private final DeviceEndpoint device = new DeviceEndpoint();
    private final DatagramHeader header = new DatagramHeader();
    private final NodeEndpoint node = new NodeEndpoint(
            new ProcessSecret(new SplittableRandom(1)),
            new SessionTable(),
            index -> keys.deriveKey("device-" + index, 1));
    private final ByteWriter output = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
    private final DeviceMessage message = new DeviceMessage();
    private final int[] deviceIndexes;
    private final DeviceSession[] sessions;
    private final byte[][] datagrams;
    private final int[] lengths;
    private final Object[] results;

    private SessionBenchmark(int deviceCount) {
        deviceIndexes = new SplittableRandom(2)
                .ints(0, deviceCount)
                .distinct()
                .limit(deviceCount)
                .toArray();
        sessions = new DeviceSession[deviceCount];
        datagrams = new byte[deviceCount][128];
        lengths = new int[deviceCount];
        results = new Object[deviceCount];
    }

    public static void main(String[] arguments) {
        var benchmark = new SessionBenchmark(arguments.length == 0 ? 1_000_000 : Integer.parseInt(arguments[0]));
        for (int pass = 1; pass <= 4; pass++) {
            System.out.println("pass " + pass);
            benchmark.runPass();
        }
    }

    private void runPass() {
        for (int position = 0; position < sessions.length; position++) {
            int index = deviceIndexes[position];
            DeviceEndpoint.writeHello("device-" + index, index, 0, 0, false, false, output);
            header.parseDatagram(output.getArray(), 0, output.getLength());
            node.writeChallenge(header, index, index, output);
            var reply =
                    (FromNode.HelloReply) device.decodeDatagram(output.getArray(), 0, output.getLength(), _ -> null);
            sessions[position] =
                    device.openSession(keys.deriveKey("device-" + index, 1), reply.challenge(), index, 0, 1);
            writeSync(position);
            sessions[position].markEstablished();
        }
        measureStep("node: open session", this::verifyAtNode, DeviceMessage.class);
        measureStep("device: write sync", this::writeSync, Object.class);
        measureStep("node: verify sync", this::verifyAtNode, DeviceMessage.class);
        for (int position = 0; position < sessions.length; position++) {
            writeSync(position);
            header.parseDatagram(datagrams[position], 0, lengths[position]);
            results[position] = ((FromDevice.Sync) node.verifyDatagram(header, header.getDeviceIndex())).handle();
        }
        measureStep(
                "node: write sync reply",
                position -> {
                    node.writeSyncReply((RequestHandle) results[position], deviceIndexes[position], REPLY, output);
                    keepOutput(position);
                },
                Object.class);
        measureStep("device: verify sync reply", this::decodeAtDevice, FromNode.SyncResponse.class);
        measureStep(
                "node: write push",
                position -> {
                    node.writePush(deviceIndexes[position], deviceIndexes[position], COMMAND, output);
                    keepOutput(position);
                },
                Object.class);
        measureStep("device: verify push", this::decodeAtDevice, FromNode.Push.class);
        measureStep(
                "device: write confirmation",
                position -> {
                    device.writeConfirmation((FromNode.Push) results[position], new Confirmation(STATUS), output);
                    keepOutput(position);
                },
                Object.class);
        measureStep("node: verify confirmation", this::verifyAtNode, DeviceMessage.class);
    }

    private void measureStep(String name, IntConsumer step, Class<?> expectedResult) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        for (int position = 0; position < sessions.length; position++) {
            step.accept(position);
        }
        long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
        long bytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        if (!Arrays.stream(results).allMatch(expectedResult::isInstance)) {
            throw new IllegalStateException("step=" + name + " returned a result that is not " + expectedResult);
        }
        System.out.printf(
                Locale.ROOT,
                "%-28s %5d ns %5d B allocated %4d B datagram%n",
                name,
                nanos / sessions.length,
                bytes / sessions.length,
                lengths[0]);
    }

    private void writeSync(int position) {
        device.writeSync(sessions[position], REQUEST, output);
        keepOutput(position);
    }

    private void verifyAtNode(int position) {
        header.parseDatagram(datagrams[position], 0, lengths[position]);
        FromDevice.Rejection rejection = node.verifyDatagram(header, header.getDeviceIndex(), message);
        results[position] = rejection == null ? message : rejection;
    }

    private void decodeAtDevice(int position) {
        results[position] = device.decodeDatagram(datagrams[position], 0, lengths[position], _ -> sessions[position]);
    }

    private void keepOutput(int position) {
        lengths[position] = output.getLength();
        System.arraycopy(output.getArray(), 0, datagrams[position], 0, lengths[position]);
    }
}
