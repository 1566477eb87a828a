package io.gridshed.cli.machines;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.runner.MetricsPage;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes a {@link MachineSample} of this Linux machine, and one of each of its gateways, four times a second. */
final class MachineSampler implements Closeable {
    private static final long PERIOD_MICROS = 250_000;

    /** For each column of {@code /proc/stat}, its index in {@link MachineSample#CPU_STATES}. */
    private static final List<Integer> CPU_STATE_INDEXES = List.of(0, 0, 1, 4, 2, 1, 1, 3);

    private static final Splitter FIELDS =
            Splitter.on(CharMatcher.anyOf(" :\n")).omitEmptyStrings();
    private static final Pattern THREAD_NUMBER = Pattern.compile("[-#_ ]*[0-9]+|\n");
    private static final int SENT_DROPS_FIELD = 12;

    private final Writer output;
    private final Supplier<List<ProcessHandle>> processes;
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("sampler-", 0).daemon().factory());
    private final Map<String, Long> threadMicros = new HashMap<>();
    private Map<Path, ThreadTimes> timesByThread = Map.of();
    private volatile boolean isClosed;

    private record ThreadTimes(String group, long runningMicros, long runnableMicros) {}

    /** @param processes those whose threads are measured */
    MachineSampler(Path file, Supplier<List<ProcessHandle>> processes) throws IOException {
        MoreFiles.createParentDirectories(file);
        output = new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), StandardCharsets.UTF_8);
        this.processes = processes;
        threads.execute(() -> repeatSample(null, this::readMachineCounters));
    }

    static Path locateFile(Path directory, String host) {
        return directory.resolve("samples-" + host + ".jsonl.gz");
    }

    /** Uses a thread of its own, so that a node without power delays no other sample. */
    void addGateway(ClusterDirectory directory, NodeConfig node) {
        threads.execute(() -> {
            try (var client = OperatorClient.connectToSite(directory, List.of(node), Duration.ZERO)) {
                repeatSample(node.id(), () -> {
                    MetricsPage page = MetricsPage.fetchPage(client);
                    return Map.of(
                            MachineSample.CONFIRMATIONS, sumMetrics(page, "confirmations"),
                            MachineSample.PUSHES,
                                    sumMetrics(page, "pushes_first", "pushes_retransmitted", "pushes_standby"));
                });
            }
        });
    }

    @Override
    public void close() throws IOException {
        isClosed = true;
        threads.shutdownNow();
        threads.close();
        output.close();
    }

    private interface CounterSource {
        Map<String, Long> readCounters() throws IOException;
    }

    private void repeatSample(@Nullable String nodeId, CounterSource source) {
        while (!isClosed) {
            try {
                Map<String, Long> counters = source.readCounters();
                output.write(
                        Mappers.JSON.writeValueAsString(new MachineSample(ReferenceClock.getMicros(), nodeId, counters))
                                + "\n");
            } catch (ProblemException | IOException _) {
                // The node is down, or the sampler is being closed.
            }
            LockSupport.parkNanos(1000 * (PERIOD_MICROS - ReferenceClock.getMicros() % PERIOD_MICROS));
        }
    }

    private static long sumMetrics(MetricsPage page, String... names) {
        return Stream.of(names)
                .mapToLong(name -> Math.round(
                        page.findSum("gridshed_gateway_" + name + "_total").orElse(0.0)))
                .sum();
    }

    private Map<String, Long> readMachineCounters() throws IOException {
        Map<String, Long> counters = new TreeMap<>();
        List<String> ticks =
                FIELDS.splitToList(Files.readAllLines(Path.of("/proc/stat")).getFirst());
        for (int column = 0; column < CPU_STATE_INDEXES.size(); column++) {
            counters.merge(
                    MachineSample.CPU_STATES.get(CPU_STATE_INDEXES.get(column)),
                    Long.parseLong(ticks.get(column + 1)),
                    Long::sum);
        }
        List<List<String>> udp = Files.readAllLines(Path.of("/proc/net/snmp")).stream()
                .filter(line -> line.startsWith("Udp:"))
                .map(FIELDS::splitToList)
                .toList();
        counters.put(
                MachineSample.SOCKET_DROPS,
                Long.parseLong(udp.getLast().get(udp.getFirst().indexOf("RcvbufErrors"))));
        counters.put(
                MachineSample.LINK_DROPS,
                Files.readAllLines(Path.of("/proc/net/dev")).stream()
                        .skip(2)
                        .mapToLong(
                                line -> Long.parseLong(FIELDS.splitToList(line).get(SENT_DROPS_FIELD)))
                        .sum());
        addThreadTimes();
        threadMicros.forEach((name, micros) -> counters.put(name, micros / 1000));
        return counters;
    }

    private void addThreadTimes() {
        Map<Path, ThreadTimes> newTimes = new HashMap<>();
        for (ProcessHandle process : processes.get()) {
            try {
                for (Path thread : MoreFiles.listFiles(Path.of("/proc", Long.toString(process.pid()), "task"))) {
                    readThread(thread).ifPresent(times -> newTimes.put(thread, times));
                }
            } catch (IOException _) {
                // The process has ended.
            }
        }
        newTimes.forEach((thread, times) -> {
            ThreadTimes previous = timesByThread.getOrDefault(thread, new ThreadTimes("", 0, 0));
            threadMicros.merge(
                    MachineSample.THREAD_PREFIX + times.group(),
                    times.runningMicros() - previous.runningMicros(),
                    Long::sum);
            threadMicros.merge(
                    MachineSample.RUNNABLE_MILLIS, times.runnableMicros() - previous.runnableMicros(), Long::sum);
        });
        timesByThread = newTimes;
    }

    /** Returns nothing for a thread that has ended. */
    private Optional<ThreadTimes> readThread(Path thread) {
        try {
            List<String> nanos = FIELDS.splitToList(Files.readString(thread.resolve("schedstat")));
            ThreadTimes previous = timesByThread.get(thread);
            return Optional.of(new ThreadTimes(
                    previous == null
                            ? THREAD_NUMBER
                                    .matcher(Files.readString(thread.resolve("comm")))
                                    .replaceAll("")
                            : previous.group(),
                    Long.parseLong(nanos.get(0)) / 1000,
                    Long.parseLong(nanos.get(1)) / 1000));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
