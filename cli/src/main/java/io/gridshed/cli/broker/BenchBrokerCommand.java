package io.gridshed.cli.broker;

import io.gridshed.api.config.KeyFiles;
import io.gridshed.api.format.InvalidInputException;
import io.gridshed.cli.common.ExitStatus;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench-broker} command. */
@Command(
        name = "bench-broker",
        description = "Measure the CPU time per confirmed command of an MQTT broker that you run on this machine.")
public final class BenchBrokerCommand implements Callable<Integer> {
    private static final int WARM_UP_ROUND_COUNT = 10;
    private static final int SAMPLE_COUNT = 3;
    private static final int ROUNDS_PER_SAMPLE = 3;

    @Spec
    private CommandSpec command;

    @Option(names = "--port", required = true, paramLabel = "N", description = "The broker's TLS port on 127.0.0.1.")
    private int port;

    @Option(names = "--pid", required = true, paramLabel = "N", description = "The broker's process identifier.")
    private long processId;

    @Option(names = "--ca", required = true, paramLabel = "FILE", description = "The CA of the broker's certificate.")
    private Path authorityFile;

    @Option(names = "--qos", paramLabel = "0|1", description = "For commands and confirmations (default: 1).")
    private int qos = 1;

    @Option(names = "--device-count", paramLabel = "N", description = "Each takes an open file (default: 15000).")
    private int deviceCount = 15_000;

    @Override
    public Integer call() throws IOException {
        if (qos < 0 || qos > 1 || deviceCount < 1) {
            throw new InvalidInputException(
                    "--qos=" + qos + " must be 0 or 1, and --device-count=" + deviceCount + " positive");
        }
        SslContext tls = SslContextBuilder.forClient()
                .trustManager(KeyFiles.readCertificates(authorityFile))
                .build();
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        PrintWriter output = command.commandLine().getOut();
        try (var load = new BrokerLoad(address, tls, MqttQoS.valueOf(qos), deviceCount)) {
            output.printf(Locale.ROOT, "%.0f us per connection%n", measureMicrosPerDevice(load::connectClients, 1));
            measureMicrosPerDevice(load::runRound, WARM_UP_ROUND_COUNT);
            for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
                output.printf(
                        Locale.ROOT,
                        "%.1f us per confirmed command at QoS %d%n",
                        measureMicrosPerDevice(load::runRound, ROUNDS_PER_SAMPLE),
                        qos);
            }
        } catch (CompletionException e) {
            throw new IOException("The broker at " + address + " failed: " + e.getCause(), e);
        }
        return ExitStatus.SUCCESS;
    }

    private double measureMicrosPerDevice(Runnable work, int repeatCount) {
        Duration before = getBrokerCpuTime();
        for (int count = 0; count < repeatCount; count++) {
            work.run();
        }
        return getBrokerCpuTime().minus(before).toNanos() / 1000.0 / repeatCount / deviceCount;
    }

    private Duration getBrokerCpuTime() {
        return ProcessHandle.of(processId)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElseThrow(() -> new InvalidInputException("--pid=" + processId + " is not a running process"));
    }
}
