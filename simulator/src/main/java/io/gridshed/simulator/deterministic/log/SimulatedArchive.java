package io.gridshed.simulator.deterministic.log;

import io.gridshed.archive.ObjectStore;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The object store that all sites archive to. A node's calls take time, and can fail before or after their effect. */
public final class SimulatedArchive implements ObjectStore {
    private static final long MAX_DELAY_MICROS = 20 * EventQueue.MILLISECOND;
    private static final long MAX_SLOW_DELAY_MICROS = 8 * EventQueue.SECOND;

    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Map<Host, Fault> faults = new HashMap<>();

    /** How the store fails for one host. */
    public enum Fault {
        UNREACHABLE,
        FULL,
        SLOW,
        LOST_RESPONSES
    }

    public void setFault(Host host, Fault fault) {
        faults.put(host, fault);
    }

    public void clearFault(Host host) {
        faults.remove(host);
    }

    @Override
    public boolean createObject(String key, byte[] content) {
        return objects.putIfAbsent(key, content) == null;
    }

    @Override
    public Optional<byte[]> readObject(String key) {
        return Optional.ofNullable(objects.get(key));
    }

    @Override
    public List<String> listNames(String directory, String afterName) {
        String prefix = directory + "/";
        return objects.tailMap(prefix + afterName, false).keySet().stream()
                .takeWhile(key -> key.startsWith(prefix))
                .map(key -> key.substring(prefix.length()))
                .toList();
    }

    @Override
    public Instant readCreationTime(String key) throws IOException {
        throw new IOException("The simulated archive has no clock");
    }

    @Override
    public void deleteObject(String key) {
        objects.remove(key);
    }

    /** Returns the store as the threads of {@code process} see it. */
    public ObjectStore connectProcess(SimulatedProcess process) {
        return new Connection(process);
    }

    private final class Connection implements ObjectStore {
        private final SimulatedProcess process;

        Connection(SimulatedProcess process) {
            this.process = process;
        }

        @Override
        public boolean createObject(String key, byte[] content) throws IOException {
            failIfFaultIs(Fault.FULL);
            boolean isCreated = callStore(() -> SimulatedArchive.this.createObject(key, content));
            failIfFaultIs(Fault.LOST_RESPONSES);
            return isCreated;
        }

        @Override
        public Optional<byte[]> readObject(String key) throws IOException {
            return callStore(() -> SimulatedArchive.this.readObject(key));
        }

        @Override
        public List<String> listNames(String directory, String afterName) throws IOException {
            return callStore(() -> SimulatedArchive.this.listNames(directory, afterName));
        }

        @Override
        public Instant readCreationTime(String key) throws IOException {
            return SimulatedArchive.this.readCreationTime(key);
        }

        @Override
        public void deleteObject(String key) throws IOException {
            callStore(() -> objects.remove(key) != null);
        }

        private <T> T callStore(Supplier<T> call) throws IOException {
            delayMessage();
            failIfFaultIs(Fault.UNREACHABLE);
            T result = call.get();
            delayMessage();
            return result;
        }

        private void delayMessage() {
            process.sleepFor(Duration.of(
                    process.getRandom()
                            .nextLong(
                                    faults.get(process.getHost()) == Fault.SLOW
                                            ? MAX_SLOW_DELAY_MICROS
                                            : MAX_DELAY_MICROS),
                    ChronoUnit.MICROS));
        }

        private void failIfFaultIs(Fault fault) throws IOException {
            if (faults.get(process.getHost()) == fault) {
                throw new IOException("The archive has fault=" + fault);
            }
        }
    }
}
