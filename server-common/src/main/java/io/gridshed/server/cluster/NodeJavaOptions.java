package io.gridshed.server.cluster;

import com.google.common.io.Resources;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Sizes the JVM of a node for a machine that it shares with other nodes. journal/shared-machine.md has the gains. */
final class NodeJavaOptions {
    private static final int MIN_YOUNG_MEBIBYTES = 32;
    private static final int MAX_YOUNG_MEBIBYTES = 256;

    /**
     * With fewer cores for each node, C2 compiles only the code that runs per device, datagram or reading. The rest,
     * mostly gRPC and Raft, runs a few hundred times a second and stays with C1.
     */
    private static final int MIN_CORES_FOR_FULL_COMPILATION = 4;

    private final int nodeCount;
    private final int coreCount;
    private final long memoryBytes;

    NodeJavaOptions(int nodeCount, int coreCount, long memoryBytes) {
        this.nodeCount = nodeCount;
        this.coreCount = coreCount;
        this.memoryBytes = memoryBytes;
    }

    static NodeJavaOptions createForThisMachine(int nodeCount) {
        return new NodeJavaOptions(
                nodeCount,
                Runtime.getRuntime().availableProcessors(),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    }

    /** @param directivesFile where to write the compiler directives, if the options need any */
    List<String> prepareOptions(Path directivesFile) throws IOException {
        List<String> options = new ArrayList<>(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                // Compile the branches that only an event takes, so that the first event does not deoptimize.
                "-XX:PerMethodTrapLimit=0",
                "-XX:PerBytecodeTrapLimit=0",
                "-XX:ActiveProcessorCount="
                        + Math.clamp(3L * coreCount / nodeCount, Math.min(2, coreCount), coreCount)));
        options.addAll(getHeapOptions());
        options.addAll(prepareCompilerOptions(directivesFile));
        return options;
    }

    private List<String> getHeapOptions() {
        int maxHeapPercentage = Math.clamp(120 / nodeCount, 5, 50);
        long maxHeapMebibytes = (memoryBytes >> 20) * maxHeapPercentage / 100;
        int youngMebibytes = Math.clamp(maxHeapMebibytes / 20, MIN_YOUNG_MEBIBYTES, MAX_YOUNG_MEBIBYTES);
        List<String> options = new ArrayList<>(List.of(
                "-XX:+UseParallelGC",
                "-XX:MaxRAMPercentage=" + maxHeapPercentage,
                "-Xmn" + youngMebibytes + "m",
                "-Xms" + 4 * youngMebibytes + "m",
                // Above the size of all classes, so that loading them starts no full collection.
                "-XX:MetaspaceSize=256m"));
        if (System.getProperty("os.name").equals("Linux")) {
            options.add("-XX:+UseTransparentHugePages");
        }
        return options;
    }

    private List<String> prepareCompilerOptions(Path directivesFile) throws IOException {
        if (nodeCount > 2 * coreCount) {
            // The optimizing compilers of that many JVMs would take most of the CPU for minutes.
            return List.of("-XX:TieredStopAtLevel=1");
        }
        if (coreCount >= MIN_CORES_FOR_FULL_COMPILATION * nodeCount) {
            return List.of();
        }
        Files.write(
                directivesFile,
                Resources.toByteArray(Resources.getResource(NodeJavaOptions.class, "compiler-directives.json")));
        return List.of(
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:CompilerDirectivesFile=" + directivesFile,
                // Profiled code is slow, so leave it sooner: for C2, or for C1 without profiling.
                "-XX:Tier4InvocationThreshold=1500",
                "-XX:Tier4MinInvocationThreshold=300",
                "-XX:Tier4CompileThreshold=4000",
                // Less inlining makes each compilation, and each recompilation during an event, cheaper.
                "-XX:FreqInlineSize=100",
                "-XX:InlineSmallCode=1000");
    }
}
