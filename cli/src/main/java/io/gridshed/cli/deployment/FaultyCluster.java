package io.gridshed.cli.deployment;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.cli.process.Programs;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.random.RandomStream;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.Step;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The server processes of a cluster that run on this machine, and the faults that can be applied to them. Thread-safe. */
public final class FaultyCluster implements AutoCloseable {
    private final ClusterDirectory directory;
    private final ClusterConfig config;
    private final NodeProcesses processes;
    private final List<String> ownIds;
    private final @Nullable FaultyNetwork network;
    private final ServerClocks clocks;
    private final Set<String> pausedNodeIds = ConcurrentHashMap.newKeySet();
    private final Set<String> unpoweredNodeIds = ConcurrentHashMap.newKeySet();
    private final List<String> crashedNodeIds = new ArrayList<>();
    private @Nullable Path previousInstallation;
    private boolean isClosed;

    /** @param network null if the nodes dial each other directly, which rules out link faults and power cuts */
    public FaultyCluster(ClusterDirectory directory, ClusterConfig config, @Nullable FaultyNetwork network)
            throws IOException {
        this(directory, config, NodeProcesses.listProcessIds(config), network);
    }

    /** @param ownIds the processes of this machine */
    public FaultyCluster(
            ClusterDirectory directory, ClusterConfig config, List<String> ownIds, @Nullable FaultyNetwork network)
            throws IOException {
        this.ownIds = ownIds;
        this.directory = directory;
        this.config = config;
        this.network = network;
        processes = new NodeProcesses(
                directory, Math.min(ownIds.size(), config.nodes().size()));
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

    public List<String> getOwnIds() {
        return ownIds;
    }

    public boolean ownsAllNodes() {
        return ownIds.containsAll(config.getNodeIds());
    }

    /** Returns whether a process of this machine is neither paused nor without power. */
    public boolean isRunning(String nodeId) {
        return !pausedNodeIds.contains(nodeId) && !unpoweredNodeIds.contains(nodeId);
    }

    /** Gives each clock its offset under {@code scenario}, and starts the processes. */
    public void startNodes(Scenario scenario) throws IOException {
        for (String nodeId : ownIds) {
            int index = NodeProcesses.listProcessIds(config).indexOf(nodeId);
            double offsetFraction = 2 * RandomStream.drawUniform(scenario.seed(), index, "server-clock") - 1;
            clocks.stepClock(
                    nodeId, Math.round(offsetFraction * scenario.clocks().serverOffsetMillisMax()));
            startNode(nodeId);
        }
    }

    public FaultyNetwork getNetwork() {
        if (network == null) {
            throw new IllegalStateException("The cluster was started without a FaultyNetwork");
        }
        return network;
    }

    public Set<String> getPausedNodeIds() {
        return Set.copyOf(pausedNodeIds);
    }

    public Set<String> getUnpoweredNodeIds() {
        return Set.copyOf(unpoweredNodeIds);
    }

    /** Describes each time that a node has exited by itself. */
    public synchronized List<String> describeCrashes() {
        return Stream.concat(crashedNodeIds.stream(), ownIds.stream().filter(processes::hasCrashed))
                .map(id -> "node " + id + " exited by itself; see " + processes.getLogFile(id))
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
            options.addAll(network.connectNode(nodeId));
        }
        processes.startNode(nodeId, /* isSupervised= */ true, options);
        unpoweredNodeIds.remove(nodeId);
    }

    /**
     * Stops the nodes silently. Their unsynced writes survive, because the machine's page cache does. A process whose end the network
     * cannot hide is suspended until its restart.
     */
    public void cutPower(Collection<String> nodeIds) {
        unpoweredNodeIds.addAll(nodeIds);
        Map<Boolean, List<String>> idsByIsSilenced =
                nodeIds.stream().collect(Collectors.partitioningBy(getNetwork()::silenceNode));
        sendSignal("STOP", requireNonNull(idsByIsSilenced.get(false)));
        processes.killNodes(requireNonNull(idsByIsSilenced.get(true)));
        pausedNodeIds.removeAll(nodeIds);
    }

    public void pauseNodes(Collection<String> nodeIds) throws IOException, InterruptedException {
        pausedNodeIds.addAll(nodeIds);
        sendSignal("STOP", nodeIds);
    }

    public void resumeNodes(Collection<String> nodeIds) throws IOException, InterruptedException {
        sendSignal(
                "CONT",
                nodeIds.stream().filter(id -> !unpoweredNodeIds.contains(id)).toList());
        pausedNodeIds.removeAll(nodeIds);
    }

    /** Copies every node's directory if {@code scenario} needs {@link ServerStep.Disk#OLD}, with one node paused at a time. */
    public void saveDisks(Scenario scenario) throws IOException, InterruptedException {
        if (scenario.timeline().stream()
                .noneMatch(step -> step.action() instanceof Step.OnServers(ServerStep.Restart restart)
                        && restart.disk() == ServerStep.Disk.OLD)) {
            return;
        }
        for (String nodeId :
                config.getNodeIds().stream().filter(ownIds::contains).toList()) {
            pauseNodes(List.of(nodeId));
            copyDirectory(directory.getNodeDirectory(nodeId), getSavedDisk(nodeId));
            resumeNodes(List.of(nodeId));
        }
    }

    public void restartNodes(Collection<String> nodeIds, ServerStep.Disk disk) throws IOException {
        cutPower(nodeIds);
        processes.killNodes(nodeIds);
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
        processes.killNodes(getUnpoweredNodeIds());
        for (String nodeId : ownIds) {
            if (processes.findProcess(nodeId).isEmpty()) {
                startNode(nodeId);
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        processes.killNodes(ownIds);
        if (network != null) {
            network.close();
        }
    }

    private Path getSavedDisk(String nodeId) {
        return directory.resolvePath("old-disks").resolve(nodeId);
    }

    private void sendSignal(String signal, Collection<String> nodeIds) {
        List<String> processIds = nodeIds.stream()
                .flatMap(id -> processes.findProcess(id).stream())
                .map(process -> Long.toString(process.pid()))
                .toList();
        if (processIds.isEmpty()) {
            return;
        }
        // The JDK sends only SIGTERM and SIGKILL. The shell's kill needs no package beyond the shell.
        Programs.runProgram(List.of("sh", "-c", "kill -" + signal + " " + String.join(" ", processIds)));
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
