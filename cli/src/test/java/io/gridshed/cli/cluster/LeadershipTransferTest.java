package io.gridshed.cli.cluster;

import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import io.gridshed.cell.CellNode;
import io.gridshed.center.CenterNode;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.rpc.NodeChannels;
import io.gridshed.server.rpc.SiteCaller;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whole nodes on real logs in this process. One node's calls of one RPC service fail, while its log traffic passes. */
class LeadershipTransferTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    /** Stands for a service. Its loss impairs the leader of the readings log. */
    private static final String CENTER_CONNECTION = "CenterConnection";

    private final Map<String, ToDoubleFunction<String>> logGaugesByNodeId = new ConcurrentHashMap<>();
    private volatile Predicate<String> isImpaired = _ -> true;

    @ParameterizedTest(name = "{0} without {1}")
    @CsvSource({
        "center, RegionControlService",
        "north, RegionClockService",
        "north, DigestService",
        "north, " + CENTER_CONNECTION
    })
    void leaderHandsOverWhenOnlyItsCallsFail(String site, String serviceName, @TempDir Path path) throws IOException {
        boolean isCenter = site.equals("center");
        var directory = ClusterDirectory.locateCluster(path);
        var layout = new ClusterLayout(List.of("north"), ZoneOffset.UTC, isCenter ? 3 : 1, isCenter ? 1 : 3, 0, 300);
        ClusterInitializer.initializeCluster(directory, layout.createConfigOnFreePorts());
        try (var closer = Closer.create()) {
            for (var node : directory.readConfig().nodes()) {
                NodeContext context = NodeContext.openContext(directory, node.id());
                closer.register(context::close);
                NodeContext started = node.site().equals(site) ? injectFault(context, serviceName) : context;
                closer.register(
                        node.site().equals("center") ? CenterNode.startNode(started) : CellNode.startNode(started));
            }
            await().atMost(TIMEOUT)
                    .until(() -> logGaugesByNodeId.values().stream()
                            .allMatch(gauges -> gauges.applyAsDouble("gridshed.log.ready") == 1));
            String leaderId = await().atMost(TIMEOUT)
                    .until(this::findLeader, Optional::isPresent)
                    .orElseThrow();

            isImpaired = leaderId::equals;

            await().atMost(TIMEOUT)
                    .until(() -> findLeader().filter(isImpaired.negate()).isPresent());
        }
    }

    private Optional<String> findLeader() {
        return logGaugesByNodeId.keySet().stream()
                .filter(nodeId -> logGaugesByNodeId.get(nodeId).applyAsDouble("gridshed.log.leader") == 1)
                .findFirst();
    }

    private NodeContext injectFault(NodeContext context, String serviceName) {
        String nodeId = context.node().id();
        var interceptor = new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                boolean isFailing =
                        isImpaired.test(nodeId) && method.getServiceName().endsWith("." + serviceName);
                return next.newCall(
                        isFailing
                                ? method.toBuilder()
                                        .setFullMethodName("unknown/Method")
                                        .build()
                                : method,
                        options);
            }
        };
        LogKind kind = serviceName.equals(CENTER_CONNECTION)
                ? LogKind.READINGS
                : context.node().isCenter() ? LogKind.CENTER : LogKind.CONTROL;
        logGaugesByNodeId.put(
                nodeId,
                name -> context.metrics()
                        .get(name)
                        .tag("log", kind.getLogName())
                        .gauge()
                        .value());
        NodeChannels intercepted = interceptChannels(NodeChannels.class, context.channels(), interceptor);
        NodeChannels channels = Reflection.newProxy(
                NodeChannels.class,
                (_, method, arguments) -> method.getName().equals("isConnected")
                                && serviceName.equals(CENTER_CONNECTION)
                                && isImpaired.test(nodeId)
                        ? false
                        : method.invoke(intercepted, arguments));
        return new NodeContext(
                context.config(),
                context.node(),
                context.secrets(),
                context.dataDirectory(),
                context.timeSource(),
                channels,
                context.metrics(),
                context.runtime());
    }

    /** Attaches {@code interceptor} to each channel that {@code target} returns, or passes to a request. */
    private static <T> T interceptChannels(Class<T> type, T target, ClientInterceptor interceptor) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            if (arguments != null && arguments[arguments.length - 1] instanceof Function<?, ?> function) {
                @SuppressWarnings("unchecked")
                var request = (Function<Channel, ?>) function;
                arguments[arguments.length - 1] =
                        request.<Channel>compose(channel -> ClientInterceptors.intercept(channel, interceptor));
            }
            return switch (method.invoke(target, arguments)) {
                case Channel channel -> ClientInterceptors.intercept(channel, interceptor);
                case SiteCaller caller -> interceptChannels(SiteCaller.class, caller, interceptor);
                case Object other -> other;
                case null -> null;
            };
        });
    }
}
