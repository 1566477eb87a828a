package io.gridshed.server.node;

import io.gridshed.client.config.TlsIdentity;
import io.gridshed.replication.LogStatus;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.upgrade.Release;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The metrics that every node has: its logs, its certificates, its disk and its JVM. */
public final class NodeMetrics {
    private NodeMetrics() {}

    public static void registerClusterVersion(NodeContext context, LogKind kind, IntSupplier getVersion) {
        Gauge.builder("gridshed.log.cluster.version", getVersion::getAsInt)
                .description("The cluster version of this node's replica of the log")
                .tags("site", context.node().site(), "log", kind.getLogName())
                .register(context.metrics());
    }

    /** @param logs by {@link LogKind#getLogName} */
    public static void registerMetrics(NodeContext context, Map<String, ReplicatedLog> logs) {
        MeterRegistry metrics = context.metrics();
        Map<String, ToDoubleFunction<LogStatus>> gauges = Map.of(
                "gridshed.log.ready", status -> status.canServe() ? 1 : 0,
                "gridshed.log.leader", status -> status.isLeader() ? 1 : 0,
                "gridshed.log.term", status -> (double) status.term(),
                "gridshed.log.applied.index", status -> (double) status.appliedIndex());
        logs.forEach((logName, log) ->
                gauges.forEach((name, getValue) -> Gauge.builder(name, () -> getValue.applyAsDouble(log.getStatus()))
                        .tags("site", context.node().site(), "log", logName)
                        .register(metrics)));
        Supplier<Number> getExpirySeconds = TlsIdentity.followFiles(
                context.secrets().getNodeCertificateFile(context.node().id()),
                context.secrets().getNodeKeyFile(context.node().id()),
                identity ->
                        identity.chain().getFirst().getNotAfter().toInstant().getEpochSecond());
        Gauge.builder("gridshed.certificate.expiry.timestamp.seconds", getExpirySeconds)
                .description("When the certificate that this process presents expires")
                .register(metrics);
        Gauge.builder("gridshed.max.cluster.version", Release.THIS_VERSION::getMaxClusterVersion)
                .description("The highest cluster version that this process supports")
                .tag("release", Release.getName())
                .register(metrics);
        if (ResidentMemory.isSupported()) {
            Gauge.builder("process.resident.memory.bytes", () -> ResidentMemory.measureBytes(ProcessHandle.current()))
                    .register(metrics);
        }
        new DiskSpaceMetrics(context.dataDirectory().toFile()).bindTo(metrics);
        new JvmMemoryMetrics().bindTo(metrics);
        new ProcessorMetrics().bindTo(metrics);
        new FileDescriptorMetrics().bindTo(metrics);
        new UptimeMetrics().bindTo(metrics);
    }
}
