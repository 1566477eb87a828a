package io.gridshed.cli.process;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides a machine's memory and cores among the nodes on it. All other JVM options are in {@code run-server.sh}.
 * journal/shared-machine.md has the gains.
 */
record MachineShare(int nodeCount, int coreCount) {
    /**
     * With fewer cores for each node, C2 compiles only the code that runs per device, datagram or reading. The rest,
     * mostly gRPC and Raft, runs a few hundred times a second and stays with C1.
     */
    private static final int MIN_CORES_FOR_FULL_COMPILATION = 4;

    static MachineShare createForThisMachine(int nodeCount) {
        return new MachineShare(nodeCount, Runtime.getRuntime().availableProcessors());
    }

    List<String> getJavaOptions(Path compilerDirectivesFile) {
        List<String> options = new ArrayList<>(List.of(
                "-XX:MaxRAMPercentage=" + Math.clamp(120 / nodeCount, 5, 50),
                "-XX:ActiveProcessorCount="
                        + Math.clamp(3L * coreCount / nodeCount, Math.min(2, coreCount), coreCount)));
        options.addAll(getCompilerOptions(compilerDirectivesFile));
        return options;
    }

    private List<String> getCompilerOptions(Path directivesFile) {
        if (nodeCount > 2 * coreCount) {
            // The optimizing compilers of that many JVMs would take most of the CPU for minutes.
            return List.of("-XX:TieredStopAtLevel=1");
        }
        if (coreCount >= MIN_CORES_FOR_FULL_COMPILATION * nodeCount) {
            return List.of();
        }
        return List.of(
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
