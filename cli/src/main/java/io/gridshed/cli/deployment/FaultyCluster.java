package io.gridshed.cli.deployment;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.simulator.fault.ServerStep;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The server processes of a local cluster, and the faults that can be applied to them. Thread-safe. */
public final class FaultyCluster implements AutoCloseable {
    private final ClusterDirectory directory;
    private final ClusterConfig config;
    private final NodeProcesses processes;
    private final @Nullable ServerNetwork network;
    private final ServerClocks clocks;
    private final Set<String> pausedNodeIds = ConcurrentHashMap.newKeySet();
    private final Set<String> unpoweredNodeIds = ConcurrentHashMap.newKeySet();
    private final List<String> crashedNodeIds = new ArrayList<>();
    private @Nullable Path previousInstallation;
    private boolean isClosed;

    /** @param network null if the nodes dial each other directly, which rules out link faults and power cuts */
    public FaultyCluster(ClusterDirectory directory, ClusterConfig config, @Nullable ServerNetwork network)
            throws IOException {
        this.directory = directory;
        this.config = config;
        this.network = network;
        processes = new NodeProcesses(directory, config.nodes().size());
        clocks = new ServerClocks(directory.resolvePath("clocks"));
    }

    public ClusterConfig getConfig() {
        return config;
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    /** Makes every process start from {@code installation}, an unpacked distribution, until {@link #setRelease} changes that. */
    public synchronized void installPreviousRelease(Path installation) throws IOException {
        // Release 0.3.0 refuses the subject of a connector's certificate that this release has issued.
        Process issuer = new ProcessBuilder(
                        installation.resolve("bin/gridshed").toString(),
                        "certificate",
                        "issue",
                        "--data-dir=" + directory.configFile().getParent())
                .redirectErrorStream(true)
                .start();
        String output = new String(issuer.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (issuer.onExit().join().exitValue() != 0) {
            throw new IOException("The release in " + installation + " cannot issue the certificates: " + output);
        }
        previousInstallation = installation;
        NodeProcesses.listProcessIds(config).forEach(id -> setRelease(id, ServerStep.Release.PREVIOUS));
    }

    /** Takes effect at the process's next start. */
    public synchronized void setRelease(String processId, ServerStep.Release release) {
        processes.setInstallation(processId, release == ServerStep.Release.PREVIOUS ? previousInstallation : null);
    }

    public NodeProcesses getProcesses() {
        return processes;
    }

    public ServerClocks getClocks() {
        return clocks;
    }

    public ServerNetwork getNetwork() {
        if (network == null) {
            throw new IllegalStateException("The cluster was started without a ServerNetwork");
        }
        return network;
    }

    public Set<String> getPausedNodeIds() {
        return Set.copyOf(pausedNodeIds);
    }

    public Set<String> getUnpoweredNodeIds() {
        return Set.copyOf(unpoweredNodeIds);
    }

    /** Returns a node's identifier for each time that it has exited by itself. */
    public synchronized List<String> findCrashedNodeIds() {
        return Stream.concat(
                        crashedNodeIds.stream(),
                        NodeProcesses.listProcessIds(config).stream().filter(processes::hasCrashed))
                .toList();
    }

    public synchronized void startNode(String nodeId) throws IOException {
        if (processes.hasCrashed(nodeId)) {
            crashedNodeIds.add(nodeId);
        }
        if (isClosed) {
            throw new IOException("Cannot start node=" + nodeId + ": the cluster is stopping");
        }
        List<String> options = new ArrayList<>(List.of(clocks.getJavaOption(nodeId)));
        if (network != null) {
            network.restorePower(nodeId);
            options.add(network.getJavaOption(nodeId));
        }
        processes.startNode(nodeId, /* isSupervised= */ true, options);
        unpoweredNodeIds.remove(nodeId);
    }

    /** Kills the nodes silently. Their unsynced writes survive, because the machine's page cache does. */
    public void cutPower(Collection<String> nodeIds) {
        unpoweredNodeIds.addAll(nodeIds);
        nodeIds.forEach(getNetwork()::cutPower);
        processes.killNodes(nodeIds);
        pausedNodeIds.removeAll(nodeIds);
    }

    public void pauseNodes(Collection<String> nodeIds) throws IOException, InterruptedException {
        pausedNodeIds.addAll(nodeIds);
        sendSignal("STOP", nodeIds);
    }

    public void resumeNodes(Collection<String> nodeIds) throws IOException, InterruptedException {
        sendSignal("CONT", nodeIds);
        pausedNodeIds.removeAll(nodeIds);
    }

    /** Copies every node's directory for {@link ServerStep.Disk#OLD}, with one node paused at a time. */
    public void saveDisks() throws IOException, InterruptedException {
        for (String nodeId : config.getNodeIds()) {
            pauseNodes(List.of(nodeId));
            copyDirectory(directory.getNodeDirectory(nodeId), getSavedDisk(nodeId));
            resumeNodes(List.of(nodeId));
        }
    }

    public void restartNodes(Collection<String> nodeIds, ServerStep.Disk disk) throws IOException {
        cutPower(nodeIds);
        for (String nodeId : nodeIds) {
            Path nodeDirectory = directory.getNodeDirectory(nodeId);
            boolean hasDisk = config.getNodeIds().contains(nodeId);
            if (hasDisk && disk != ServerStep.Disk.INTACT) {
                MoreFiles.deleteDirectoryContents(nodeDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
            if (hasDisk && disk == ServerStep.Disk.OLD) {
                copyDirectory(getSavedDisk(nodeId), nodeDirectory);
            }
            startNode(nodeId);
        }
    }

    /** Heals every link, resumes every paused node, and starts every node that is not running. */
    public void endFaults() throws IOException, InterruptedException {
        if (network != null) {
            network.healLinks();
        }
        resumeNodes(getPausedNodeIds());
        for (String nodeId : NodeProcesses.listProcessIds(config)) {
            if (processes.findProcess(nodeId).isEmpty()) {
                startNode(nodeId);
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        processes.killNodes(NodeProcesses.listProcessIds(config));
        if (network != null) {
            network.close();
        }
    }

    private Path getSavedDisk(String nodeId) {
        return directory.resolvePath("old-disks").resolve(nodeId);
    }

    private void sendSignal(String signal, Collection<String> nodeIds) throws IOException, InterruptedException {
        List<String> processIds = nodeIds.stream()
                .flatMap(id -> processes.findProcess(id).stream())
                .map(process -> Long.toString(process.pid()))
                .toList();
        if (processIds.isEmpty()) {
            return;
        }
        // The JDK sends only SIGTERM and SIGKILL. The shell's kill needs no package beyond the shell.
        String command = "kill -" + signal + " " + String.join(" ", processIds);
        if (new ProcessBuilder("sh", "-c", command).inheritIO().start().waitFor() != 0) {
            throw new IOException("'" + command + "' failed");
        }
    }

    private static void copyDirectory(Path source, Path destination) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Path copy = destination.resolve(source.relativize(path));
                if (Files.isDirectory(path)) {
                    Files.createDirectories(copy);
                } else {
                    Files.copy(path, copy);
                }
            }
        }
    }
}
