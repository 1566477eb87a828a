package io.gridshed.cli.broker;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.ResidentMemory;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.simulator.fleet.mqtt.MqttConnector;
import io.gridshed.simulator.runner.Polling;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** Runs the workload on a broker. A broker's idle CPU is negligible, so none is subtracted. */
record BrokerBenchmark(Broker broker, int deviceCount) implements ServerBenchmark {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
    private static final int ROUND_COUNT = 10;

    @Override
    public Map<Measure, Double> measureServer(Path runDirectory) throws IOException {
        // The same kind of certificate and of port as a node has.
        ClusterConfig config =
                new ClusterLayout(List.of("broker"), ZoneOffset.UTC, 3, 3, 0, 300).createConfigOnFreePorts();
        NodeConfig node = config.nodes().getLast();
        var secrets = new ClusterSecrets(runDirectory.resolve("secrets"));
        SecretGenerator.generateSecrets(secrets, config, SystemTimeSource.INSTANCE.getInstant());
        InetSocketAddress address = node.getBindAddress(NodePort.MQTT);
        var listener = new Broker.TlsListener(
                address, secrets.getNodeCertificateFile(node.id()), secrets.getNodeKeyFile(node.id()));
        SslContext tls = MqttConnector.createTlsContext(secrets.getAuthorityCertificateFile());
        Path logFile = runDirectory.resolve("broker.log");
        Process process = new ProcessBuilder(broker.prepareCommand(runDirectory, listener))
                .directory(runDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
        try (var load = new BrokerLoad(address, tls, deviceCount)) {
            Polling.waitUntil(START_TIMEOUT, () -> !process.isAlive() || isListening(address));
            return measureLoad(process.toHandle(), load);
        } catch (CompletionException e) {
            throw new IOException("The broker at " + address + " failed (see " + logFile + "): " + e.getCause(), e);
        } finally {
            process.destroyForcibly().onExit().join();
        }
    }

    private Map<Measure, Double> measureLoad(ProcessHandle process, BrokerLoad load) throws IOException {
        Map<Measure, Double> values = new EnumMap<>(Measure.class);
        load.connectBackends();
        long emptyBytes = broker.measureAllocatedBytes(process);
        load.connectDevices();
        values.put(Measure.RESIDENT_BYTES_PER_DEVICE, (double) ResidentMemory.measureBytes(process) / deviceCount);
        values.put(
                Measure.ADDED_BYTES_PER_DEVICE,
                (double) (broker.measureAllocatedBytes(process) - emptyBytes) / deviceCount);
        values.put(Measure.RECONNECT_US, measureWarmMicros(process, load::connectDevices, 1));
        values.put(
                Measure.COMMAND_US,
                measureWarmMicros(process, () -> load.runRound(MqttQoS.AT_LEAST_ONCE), ROUND_COUNT));
        values.put(
                Measure.COMMAND_QOS0_US,
                measureWarmMicros(process, () -> load.runRound(MqttQoS.AT_MOST_ONCE), ROUND_COUNT));
        return values;
    }

    /** Runs {@code work} {@code runCount} times to warm the broker up, and as often again to measure it per device. */
    private double measureWarmMicros(ProcessHandle process, Runnable work, int runCount) throws IOException {
        measureCpuTime(process, work, runCount);
        return measureCpuTime(process, work, runCount).toNanos() / 1e3 / runCount / deviceCount;
    }

    private static Duration measureCpuTime(ProcessHandle process, Runnable work, int runCount) throws IOException {
        Duration startTime = getCpuTime(process);
        for (int count = 0; count < runCount; count++) {
            work.run();
        }
        return getCpuTime(process).minus(startTime);
    }

    private static Duration getCpuTime(ProcessHandle process) throws IOException {
        return process.info()
                .totalCpuDuration()
                .orElseThrow(() -> new IOException("The broker with pid=" + process.pid() + " has exited"));
    }

    private static boolean isListening(InetSocketAddress address) {
        try (var _ = new Socket(address.getAddress(), address.getPort())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
