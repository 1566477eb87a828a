package io.gridshed.server.cluster;

import com.google.common.base.Splitter;
import io.gridshed.client.config.ClusterDirectory;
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
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Starts, finds and stops the server processes of a cluster on this machine. A file under {@code run/} names each
 * process, so another invocation of the CLI finds it.
 */
public final class NodeProcesses {
    /** The option that makes {@code gridshed server} exit when its standard input closes. */
    public static final String SUPERVISED_OPTION = "--supervised";

    private static final Path JAVA_COMMAND = Path.of(System.getProperty("java.home"), "bin", "java");
    private static final String MAIN_CLASS = "io.gridshed.cli.Main";
    private static final List<Integer> SIGNAL_EXIT_STATUSES = List.of(128 + 9, 128 + 15);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterDirectory directory;
    private final int nodeCount;
    private final @Nullable ClassArchive classArchive =
            ClassArchive.findForThisProcess().orElse(null);
    private final AtomicBoolean isClassArchiveRequested = new AtomicBoolean();
    /** Holds each child's standard input open; a garbage-collected {@link Process} would close it. */
    private final Map<String, Process> children = new ConcurrentHashMap<>();

    public NodeProcesses(ClusterDirectory directory, int nodeCount) {
        this.directory = directory;
        this.nodeCount = nodeCount;
    }

    /**
     * Starts a node with this process's JDK and class path.
     *
     * @param isSupervised whether the node exits when this process does, however it ends
     */
    public void startNode(String nodeId, boolean isSupervised, List<String> extraJavaOptions) throws IOException {
        Files.createDirectories(directory.resolvePath("logs"));
        Files.createDirectories(directory.resolvePath("run"));
        List<String> command = new ArrayList<>();
        command.add(JAVA_COMMAND.toString());
        command.addAll(prepareJavaOptions(nodeId));
        command.addAll(extraJavaOptions);
        command.addAll(
                List.of(MAIN_CLASS, "server", "--config", directory.configFile().toString(), "--node", nodeId));
        if (isSupervised) {
            command.add(SUPERVISED_OPTION);
        }
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(getLogFile(nodeId).toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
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
        String expectedArguments = "--config " + directory.configFile() + " --node " + nodeId + " ";
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(file).strip()))
                    .filter(process -> (process.info().commandLine().orElse("") + " ").contains(expectedArguments));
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

    public Path getLogFile(String nodeId) {
        return directory.resolvePath("logs").resolve(nodeId + ".log");
    }

    /** Call this once the nodes are ready, and so have loaded the classes that a start needs. It does not wait. */
    void archiveLoadedClasses() throws IOException {
        if (classArchive != null && !isClassArchiveRequested.getAndSet(true)) {
            var _ = classArchive.startCreation(
                    JAVA_COMMAND,
                    children.keySet().stream().map(this::getClassListFile).toList());
        }
    }

    private Path getClassListFile(String nodeId) {
        return directory.resolvePath("run").resolve(nodeId + ".classes");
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

    private List<String> prepareJavaOptions(String nodeId) throws IOException {
        List<String> options = new ArrayList<>(NodeJavaOptions.createForThisMachine(nodeCount)
                .prepareOptions(directory.resolvePath("run").resolve(nodeId + ".directives.json")));
        if (classArchive != null) {
            options.addAll(classArchive.getJavaOptions(getClassListFile(nodeId)));
        }
        String userOptions = System.getenv().getOrDefault("GRIDSHED_SERVER_JAVA_OPTIONS", "");
        options.addAll(Splitter.on(' ').omitEmptyStrings().splitToList(userOptions));
        return options;
    }
}
