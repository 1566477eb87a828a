package io.gridshed.simulator.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridshed.files.format.Mappers;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.server.node.Futures;
import io.gridshed.simulator.fleet.EventTruth;
import io.gridshed.simulator.fleet.Fleet;
import io.gridshed.simulator.fleet.FleetProgress;
import io.gridshed.simulator.fleet.PremisesTruth;
import io.gridshed.simulator.fleet.step.DeviceSelector;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.FleetUsageRecord;
import io.gridshed.simulator.runner.FleetWorker.Call;
import io.gridshed.simulator.runner.FleetWorker.Method;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A fleet whose TCP connections exceed one process's open files: the devices of this process, and of {@link FleetWorker}s. */
final class MultiProcessFleet implements Fleet {
    private static final List<String> JAVA_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "-XX:ActiveProcessorCount=4",
            "-Xms64m",
            "-Xmx1g");

    private record Worker(Process process) {
        <T> T sendCall(Call call, Class<T> resultType) {
            try {
                synchronized (process) {
                    process.outputWriter(UTF_8).write(Mappers.JSON.writeValueAsString(call) + "\n");
                    process.outputWriter(UTF_8).flush();
                    String line = process.inputReader(UTF_8).readLine();
                    if (line == null) {
                        throw new IOException("it has exited");
                    }
                    return Mappers.JSON.readValue(line, resultType);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(
                        "The fleet process with pid=" + process.pid() + " failed: " + e.getMessage(), e);
            }
        }
    }

    private final Fleet local;
    private final List<Worker> workers = new ArrayList<>();
    private boolean isClosed;

    private MultiProcessFleet(Fleet local) {
        this.local = local;
    }

    /** Starts a worker for each of {@code workerOptions}. Closing the result also closes {@code local}. */
    static Fleet startWorkers(Fleet local, List<FleetWorker.Options> workerOptions) throws IOException {
        var fleet = new MultiProcessFleet(local);
        for (FleetWorker.Options options : workerOptions) {
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString()));
            command.addAll(JAVA_OPTIONS);
            command.addAll(List.of(FleetWorker.class.getName(), Mappers.JSON.writeValueAsString(options)));
            var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
            builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
            fleet.workers.add(new Worker(builder.start()));
        }
        return workerOptions.isEmpty() ? local : fleet;
    }

    @Override
    public FleetProgress getProgress() {
        return callWorkers(new Call(Method.GET_PROGRESS, 0), FleetProgress.class).stream()
                .reduce(local.getProgress(), FleetProgress::addProgress);
    }

    /** The workers have no UDP devices, so only their CPU time is added. */
    @Override
    public FleetUsageRecord measureUsage() {
        double workerCpuSeconds = callWorkers(new Call(Method.MEASURE_USAGE, 0), FleetUsageRecord.class).stream()
                .mapToDouble(FleetUsageRecord::cpuSeconds)
                .sum();
        FleetUsageRecord usage = local.measureUsage();
        return new FleetUsageRecord(
                usage.timeMicros(),
                usage.shard(),
                usage.cpuSeconds() + workerCpuSeconds,
                usage.udpDeviceCount(),
                usage.datagramCount(),
                usage.datagramBytes());
    }

    @Override
    public void startTimeline() {
        local.startTimeline();
        notifyWorkers(new Call(Method.START_TIMELINE, 0));
    }

    @Override
    public void runStep(DeviceStep step, int stepIndex, @Nullable String saveAs) {
        local.runStep(step, stepIndex, saveAs);
        notifyWorkers(new Call(Method.RUN_STEP, stepIndex));
    }

    @Override
    public List<String> selectDeviceIds(DeviceSelector selector, int stepIndex, @Nullable String saveAs) {
        return Stream.concat(
                        local.selectDeviceIds(selector, stepIndex, saveAs).stream(),
                        callWorkers(new Call(Method.SELECT_DEVICE_IDS, stepIndex), String[].class).stream()
                                .flatMap(Arrays::stream))
                .sorted()
                .toList();
    }

    @Override
    public void recordMove(List<String> deviceIds, String destinationRegion) {
        local.recordMove(deviceIds, destinationRegion);
        notifyWorkers(new Call(Method.RECORD_MOVE, 0, destinationRegion, deviceIds));
    }

    @Override
    public void recordOperatorChange(long sentMicros) {
        local.recordOperatorChange(sentMicros);
        notifyWorkers(new Call(Method.RECORD_OPERATOR_CHANGE, sentMicros));
    }

    @Override
    public void logAcknowledgedReadings() {
        local.logAcknowledgedReadings();
        notifyWorkers(new Call(Method.LOG_ACKNOWLEDGED_READINGS, 0));
    }

    @Override
    public void setStateListener(BiConsumer<String, DesiredState> listener) {
        throw new UnsupportedOperationException("A listener cannot observe the devices of other processes");
    }

    @Override
    public List<PremisesTruth> listPremisesTruths(long endMillis) {
        return Stream.concat(
                        local.listPremisesTruths(endMillis).stream(),
                        callWorkers(new Call(Method.LIST_PREMISES_TRUTHS, endMillis), PremisesTruth[].class).stream()
                                .flatMap(Arrays::stream))
                .toList();
    }

    @Override
    public EventTruth getEventTruth(String eventId) {
        return callWorkers(new Call(Method.GET_EVENT_TRUTH, 0, eventId, List.of()), EventTruth.class).stream()
                .reduce(local.getEventTruth(eventId), EventTruth::addTruth);
    }

    @Override
    public synchronized void close() throws IOException {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try (local) {
            notifyWorkers(new Call(Method.CLOSE, 0));
        } finally {
            workers.forEach(worker -> worker.process().destroyForcibly());
        }
    }

    private void notifyWorkers(Call call) {
        var _ = callWorkers(call, Boolean.class);
    }

    /** Each call has its own thread, so that an interrupt of the caller leaves no answer unread. */
    private <T> List<T> callWorkers(Call call, Class<T> resultType) {
        List<CompletableFuture<T>> results = workers.stream()
                .map(worker -> CompletableFuture.supplyAsync(
                        () -> worker.sendCall(call, resultType),
                        task -> Thread.ofPlatform().daemon().start(task)))
                .toList();
        return results.stream().map(Futures::awaitResult).toList();
    }
}
