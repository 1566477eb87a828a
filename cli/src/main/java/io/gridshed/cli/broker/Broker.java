package io.gridshed.cli.broker;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/** A broker program. It is configured without authentication or storage, which is its cheapest mode. */
interface Broker {
    /** Above any number of messages that {@link BrokerLoad} has in flight, so that the broker drops none. */
    int MAX_QUEUE_LENGTH = 100_000;

    record TlsListener(InetSocketAddress address, Path certificateFile, Path keyFile) {}

    /** Writes the configuration into {@code directory}, and returns the command that starts the broker. */
    List<String> prepareCommand(Path directory, TlsListener listener) throws IOException;

    long measureAllocatedBytes(ProcessHandle process) throws IOException;
}
