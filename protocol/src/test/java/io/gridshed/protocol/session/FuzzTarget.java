package io.gridshed.protocol.session;

import com.sun.management.ThreadMXBean;
import io.gridshed.protocol.RandomMessages;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.MqttBinding;
import io.gridshed.protocol.mqtt.Publication;
import io.gridshed.protocol.mqtt.Uplink;
import io.gridshed.protocol.wire.MalformedMessageException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The entry points for untrusted bytes. A target throws if a parser throws anything but its documented exception, or if
 * a message that it accepted does not survive being encoded and decoded again.
 */
enum FuzzTarget {
    /** A datagram from anybody, on both ports of a node: CoAP, the OSCORE option, the handshake. */
    NODE_DATAGRAM {
        @Override
        Consumer<byte[]> createParser() {
            return new FuzzSession()::receiveAtNode;
        }

        @Override
        List<byte[]> createSeeds(RandomMessages random) {
            return new FuzzSession().createDeviceDatagrams(random);
        }
    },
    /** A datagram from anybody, at a device. */
    DEVICE_DATAGRAM {
        @Override
        Consumer<byte[]> createParser() {
            return new FuzzSession()::receiveAtDevice;
        }

        @Override
        List<byte[]> createSeeds(RandomMessages random) {
            return new FuzzSession().createNodeDatagrams(random);
        }
    },
    /** A selector byte, then a plaintext that a device with a valid key sends. */
    NODE_PLAINTEXT {
        @Override
        Consumer<byte[]> createParser() {
            return adaptPlaintextParser(new FuzzSession()::receivePlaintextAtNode);
        }

        @Override
        List<byte[]> createSeeds(RandomMessages random) {
            return FuzzSession.createDevicePlaintexts(random);
        }
    },
    /** A selector byte, then a plaintext that a node with a valid key sends. */
    DEVICE_PLAINTEXT {
        @Override
        Consumer<byte[]> createParser() {
            return adaptPlaintextParser(new FuzzSession()::receivePlaintextAtDevice);
        }

        @Override
        List<byte[]> createSeeds(RandomMessages random) {
            return FuzzSession.createNodePlaintexts(random);
        }
    },
    READING_CHUNK {
        @Override
        Consumer<byte[]> createParser() {
            return input -> tryParse(() -> ReadingChunk.parseChunk(input, 0, input.length))
                    .ifPresent(chunk -> checkEqual(
                            chunk.toReadings(),
                            ReadingChunk.encodeAll(chunk.getIntervalSeconds(), chunk.toReadings()).stream()
                                    .flatMap(part ->
                                            ReadingChunk.parseChunk(part.getEncoded(), 0, part.getEncoded().length)
                                                    .toReadings()
                                                    .stream())
                                    .toList()));
        }

        @Override
        List<byte[]> createSeeds(RandomMessages random) {
            return List.of(random.drawChunk().getEncoded());
        }
    },
    /** A byte that selects the topic, then a payload that a device publishes. */
    MQTT_UPLINK {
        @Override
        Consumer<byte[]> createParser() {
            return input -> tryParse(() -> BINDING.decodeUplink(toPublication(UPLINK_TOPICS, input)))
                    .ifPresent(message -> checkEqual(message, BINDING.decodeUplink(BINDING.encodeUplink(message))));
        }

        @Override
        List<byte[]> createSeeds(RandomMessages random) {
            return Stream.<Uplink>of(
                            new Uplink.Sync(1, random.drawSyncRequest()),
                            new Uplink.PushResponse(new Confirmation(random.drawStatus())),
                            new Uplink.Upload(random.drawChunk()))
                    .map(message -> toInput(UPLINK_TOPICS, BINDING.encodeUplink(message)))
                    .toList();
        }
    },
    /** A byte that selects the topic, then a payload that a node publishes. */
    MQTT_DOWNLINK {
        @Override
        Consumer<byte[]> createParser() {
            return input -> tryParse(() -> BINDING.decodeDownlink(toPublication(DOWNLINK_TOPICS, input)))
                    .ifPresent(message -> checkEqual(message, BINDING.decodeDownlink(BINDING.encodeDownlink(message))));
        }

        @Override
        List<byte[]> createSeeds(RandomMessages random) {
            return Stream.<Downlink>of(
                            new Downlink.Push(random.drawCommand()),
                            new Downlink.SyncResponse(1, random.drawSyncReply()),
                            new Downlink.UploadResponse(random.drawUploadReply()),
                            new Downlink.ErrorReport("text"))
                    .map(message -> toInput(DOWNLINK_TOPICS, BINDING.encodeDownlink(message)))
                    .toList();
        }
    };

    private static final MqttBinding BINDING = new MqttBinding("d");

    private static final List<String> UPLINK_TOPICS =
            List.of("devices/d/up/sync", "devices/d/up/confirm", "devices/d/up/readings", "devices/d/up");
    private static final List<String> DOWNLINK_TOPICS = List.of(
            "devices/d/down/desired",
            "devices/d/down/sync",
            "devices/d/down/readings",
            "devices/d/down/error",
            "other");
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** Covers an exception's stack trace and the target's round trip, besides the parser. */
    private static final long BASE_ALLOCATION_BYTES = 64 << 10;

    private static final long ALLOCATION_BYTES_PER_INPUT_BYTE = 512;
    private static final int SEED_COUNT = 24;
    private static final int MAX_PLAINTEXT_LENGTH = Coap.MAX_DATAGRAM_LENGTH - 64;

    /** Returns a parser with new state, for one input. */
    abstract Consumer<byte[]> createParser();

    abstract List<byte[]> createSeeds(RandomMessages random);

    /** Returns valid inputs. */
    List<byte[]> createSeeds() {
        return LongStream.range(0, SEED_COUNT)
                .mapToObj(RandomMessages::new)
                .flatMap(random -> createSeeds(random).stream())
                .toList();
    }

    /** Parses {@code input}, and also throws if that allocates more than a linear function of its length. */
    void checkInput(byte[] input) {
        long limitBytes = BASE_ALLOCATION_BYTES + ALLOCATION_BYTES_PER_INPUT_BYTE * input.length;
        // The first run of a code path also allocates for class loading, so only a second excess counts.
        if (measureAllocation(input) > limitBytes) {
            long allocatedBytes = measureAllocation(input);
            if (allocatedBytes > limitBytes) {
                throw new AssertionError(
                        "An input of length=" + input.length + " caused allocatedBytes=" + allocatedBytes);
            }
        }
    }

    static byte[] addSelector(int selector, byte[] body) {
        byte[] input = new byte[body.length + 1];
        input[0] = (byte) selector;
        System.arraycopy(body, 0, input, 1, body.length);
        return input;
    }

    private long measureAllocation(byte[] input) {
        Consumer<byte[]> parser = createParser();
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        parser.accept(input);
        return THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    }

    private static Consumer<byte[]> adaptPlaintextParser(BiConsumer<Byte, byte[]> parser) {
        return input -> {
            if (input.length > 0 && input.length <= MAX_PLAINTEXT_LENGTH) {
                parser.accept(input[0], removeSelector(input));
            }
        };
    }

    private static byte[] removeSelector(byte[] input) {
        return Arrays.copyOfRange(input, 1, input.length);
    }

    private static Publication toPublication(List<String> topics, byte[] input) {
        return input.length == 0
                ? new Publication(topics.getFirst(), input)
                : new Publication(topics.get(Math.floorMod(input[0], topics.size())), removeSelector(input));
    }

    private static byte[] toInput(List<String> topics, Publication publication) {
        return addSelector(topics.indexOf(publication.topic()), publication.payload());
    }

    private static <T> Optional<T> tryParse(Supplier<T> parser) {
        try {
            return Optional.of(parser.get());
        } catch (MalformedMessageException e) {
            return Optional.empty();
        }
    }

    private static void checkEqual(Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError("A round trip changed " + expected + " to " + actual);
        }
    }
}
