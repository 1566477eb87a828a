package io.gridshed.cli.broker;

import io.gridshed.server.node.ResidentMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Eclipse Mosquitto 2. */
record Mosquitto(Path programFile) implements Broker {
    @Override
    public List<String> prepareCommand(Path directory, TlsListener listener) throws IOException {
        // Without "user", a broker that root starts changes to an account that cannot read the key.
        String config = """
                listener %s %s
                certfile %s
                keyfile %s
                user %s
                allow_anonymous true
                persistence false
                connection_messages false
                max_inflight_messages 1000
                max_queued_messages %s
                """.formatted(
                        listener.address().getPort(),
                        listener.address().getHostString(),
                        listener.certificateFile(),
                        listener.keyFile(),
                        System.getProperty("user.name"),
                        MAX_QUEUE_LENGTH);
        Path configFile = Files.writeString(directory.resolve("mosquitto.conf"), config);
        return List.of(programFile.toAbsolutePath().toString(), "-c", configFile.toString());
    }

    /** Without a garbage-collected heap, the resident set is close to the allocated memory. */
    @Override
    public long measureAllocatedBytes(ProcessHandle process) throws IOException {
        return ResidentMemory.measureBytes(process);
    }
}
