package io.gridshed.cli.process;

import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.simulator.runner.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts, finds and stops the server processes of a cluster on this machine. A file under {@code run/} names each
 * process, so another invocation of the CLI finds it.
 */
public final class NodeProcesses {
    /** The option that makes {@code gridshed server} exit when its standard input closes. */
    public static final String SUPERVISED_OPTION = "--supervised";

    private static final List<Integer> SIGNAL_EXIT_STATUSES = List.of(128 + 9, 128 + 15);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterDirectory directory;
    private final int nodeCount;

    /** Holds each child's standard input open; a garbage-collected {@link Process} would close it. */
    private final Map<String, Process> children = new ConcurrentHashMap<>();

    private final Map<String, Path> installationByNodeId = new ConcurrentHashMap<>();

    public NodeProcesses(ClusterDirectory directory, int nodeCount) {
        this.directory = directory;
        this.nodeCount = nodeCount;
    }

    /** @param installation the unpacked distribution from which the node starts from now on, or null for this process's code */
    public void setInstallation(String nodeId, @Nullable Path installation) {
        installationByNodeId.compute(nodeId, (_, _) -> installation);
    }

    /**
     * Starts a node as {@code gridshed server} does, or a connector process, with this process's JDK and class path.
     *
     * @param isSupervised whether the node exits when this process does, however it ends
     */
    public void startNode(String nodeId, boolean isSupervised, List<String> extraJavaOptions) throws IOException {
        Files.createDirectories(directory.resolvePath("logs"));
        Files.createDirectories(directory.resolvePath("run"));
        Path installation = installationByNodeId.get(nodeId);
        Path script = installation == null
                ? extractResource(nodeId, "run-server.sh")
                : installation.resolve("bin/run-server.sh");
        List<String> command = new ArrayList<>();
        if (!isSupervised) {
            // The node shares the caller's terminal, whose Ctrl-C or hangup would stop it too.
            command.addAll(List.of("bash", "-c", "trap '' INT HUP && exec \"$@\"", "bash"));
        }
        command.addAll(List.of("bash", script.toString()));
        command.addAll(MachineShare.createForThisMachine(nodeCount)
                .getJavaOptions(extractResource(nodeId, "compiler-directives.json")));
        command.addAll(extraJavaOptions);
        command.add("--");
        command.addAll(listArguments(
                nodeId,
                ConnectorConfig.listProcessIds(directory.readConfig().connectors())
                        .contains(nodeId)));
        if (isSupervised) {
            command.add(SUPERVISED_OPTION);
        }
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(getLogFile(nodeId).toFile()));
        Map<String, String> environment = builder.environment();
        environment.put("JAVA_HOME", System.getProperty("java.home"));
        environment.put("CLASSPATH", System.getProperty("java.class.path"));
        environment.put("GRIDSHED_JAVA_OPTIONS", environment.getOrDefault("GRIDSHED_SERVER_JAVA_OPTIONS", ""));
        if (installation != null) {
            environment.put(
                    "CLASSPATH",
                    MoreFiles.listFiles(installation.resolve("lib")).stream()
                            .map(Path::toString)
                            .sorted()
                            .collect(Collectors.joining(":")));
            environment.computeIfPresent(
                    "GRIDSHED_CACHE_DIR",
                    (_, _) -> installation.resolve("cache").toString());
        }
        Process process = builder.start();
        children.put(nodeId, process);
        Files.writeString(getProcessIdFile(nodeId), process.pid() + "\n");
    }

    /** Returns the node's process if it is running. A process that has since reused its identifier does not count. */
    public Optional<ProcessHandle> findProcess(String nodeId) {
        Process child = children.get(nodeId);
        if (child != null) {
            return Optional.of(child.toHandle()).filter(ProcessHandle::isAlive);
        }
        Path file = getProcessIdFile(nodeId);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        List<String> expectedArguments = Stream.of(false, true)
                .map(isConnector -> String.join(" ", listArguments(nodeId, isConnector)) + " ")
                .toList();
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(file).strip()))
                    .filter(process -> expectedArguments.stream()
                            .anyMatch((process.info().commandLine().orElse("") + " ")::contains));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whether a node that this object started has exited by itself, rather than on SIGKILL or SIGTERM. */
    public boolean hasCrashed(String nodeId) {
        Process child = children.get(nodeId);
        return child != null && !child.isAlive() && !SIGNAL_EXIT_STATUSES.contains(child.exitValue());
    }

    /** Asks the nodes to stop, kills those that do not, and returns when all have ended. */
    public void stopNodes(Collection<String> nodeIds) {
        findProcesses(nodeIds).forEach(ProcessHandle::destroy);
        waitForExit(nodeIds);
        killNodes(nodeIds);
    }

    /** Sends SIGKILL to the nodes, and returns when all have ended. */
    public void killNodes(Collection<String> nodeIds) {
        findProcesses(nodeIds).forEach(ProcessHandle::destroyForcibly);
        waitForExit(nodeIds);
    }

    /** Returns the identifiers of all processes that were ever started here, also those that the cluster has removed. */
    public List<String> listStartedIds() throws IOException {
        Path runDirectory = directory.resolvePath("run");
        return Files.exists(runDirectory)
                ? MoreFiles.listFiles(runDirectory).stream()
                        .filter(file -> MoreFiles.getFileExtension(file).equals("pid"))
                        .map(MoreFiles::getNameWithoutExtension)
                        .toList()
                : List.of();
    }

    public Path getLogFile(String nodeId) {
        return directory.resolvePath("logs").resolve(nodeId + ".log");
    }

    /** Returns the identifiers of the nodes, and then of the connector processes that this class can start. */
    public static List<String> listProcessIds(ClusterConfig config) {
        return Stream.concat(
                        config.getNodeIds().stream(),
                        ConnectorConfig.listRunnableProcesses(config.connectors()).stream()
                                .map(ConnectorProcessConfig::id))
                .toList();
    }

    private List<String> listArguments(String id, boolean isConnector) {
        String configFile = directory.configFile().toString();
        return isConnector
                ? List.of("connector", "run", "--config", configFile, id)
                : List.of("server", "--config", configFile, "--node", id);
    }

    private List<ProcessHandle> findProcesses(Collection<String> nodeIds) {
        return nodeIds.stream().map(this::findProcess).flatMap(Optional::stream).toList();
    }

    private void waitForExit(Collection<String> nodeIds) {
        Polling.waitUntil(STOP_TIMEOUT, () -> findProcesses(nodeIds).isEmpty());
    }

    private Path getProcessIdFile(String nodeId) {
        return directory.resolvePath("run").resolve(nodeId + ".pid");
    }

    /** Each node gets its own copy, because another may still be reading one. */
    private Path extractResource(String nodeId, String name) throws IOException {
        return Files.write(
                directory.resolvePath("run").resolve(nodeId + "." + name),
                Resources.toByteArray(Resources.getResource(NodeProcesses.class, name)));
    }
}
