package io.gridshed.cli.deployment;

import io.gridshed.simulator.fault.ClockOffsetAgent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** Steps the wall clocks of local server processes, through {@link ClockOffsetAgent}. Offsets survive a restart. */
public final class ServerClocks {
    private final Path directory;
    private final Path agentJar;

    public ServerClocks(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        // The jar only names the agent class, which the server loads from its class path.
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", ClockOffsetAgent.class.getName());
        agentJar = directory.resolve("agent.jar");
        new JarOutputStream(Files.newOutputStream(agentJar), manifest).close();
    }

    /** Returns the JVM option that puts a node's clock under this object's control. */
    public String getJavaOption(String nodeId) {
        return "-javaagent:" + agentJar + "=" + getOffsetFile(nodeId);
    }

    public void stepClock(String nodeId, long stepMillis) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment offset = ClockOffsetAgent.mapOffsetFile(getOffsetFile(nodeId), arena);
            var _ = (long) ValueLayout.JAVA_LONG.varHandle().getAndAdd(offset, 0L, stepMillis);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path getOffsetFile(String nodeId) {
        return directory.resolve(nodeId + ".offset");
    }
}
