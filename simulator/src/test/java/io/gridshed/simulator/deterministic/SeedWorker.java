package io.gridshed.simulator.deterministic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;

/** A JVM that runs seeds with an injected bug, since one JVM can run only one seed at a time. Not thread-safe. */
final class SeedWorker implements AutoCloseable {
    private static final String ANSWER_PREFIX = "is_caught=";

    private final Process process;

    SeedWorker() throws IOException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-XX:+UseSerialGC", "-Xmx1g", SeedWorker.class.getName()));
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        process = builder.start();
    }

    static void main() throws ReflectiveOperationException {
        var loader = new BugInjectingClassLoader();
        var requests = new Scanner(System.in, UTF_8);
        while (requests.hasNext()) {
            System.out.println(
                    ANSWER_PREFIX + isBugCaught(loader, InjectedBug.valueOf(requests.next()), requests.nextLong()));
        }
    }

    /** Runs {@code seed} in this JVM. */
    static boolean isBugCaught(BugInjectingClassLoader loader, InjectedBug bug, long seed)
            throws ReflectiveOperationException {
        InjectedBug.setActiveBug(bug);
        try {
            return loader.findViolations(seed).stream()
                    .anyMatch(line -> line.toString().startsWith(bug.expectedPromise + ":"));
        } catch (InvocationTargetException _) {
            // A bug that loses committed entries can abort the run before any checker has judged it.
            return false;
        } finally {
            InjectedBug.setActiveBug(null);
        }
    }

    /** Runs {@code seed} in the worker's JVM. */
    boolean runSeed(InjectedBug bug, long seed) throws IOException {
        process.outputWriter(UTF_8).append(bug + " " + seed + "\n").flush();
        var output = new StringBuilder();
        for (String line = process.inputReader(UTF_8).readLine();
                line != null;
                line = process.inputReader(UTF_8).readLine()) {
            if (line.startsWith(ANSWER_PREFIX)) {
                return line.equals(ANSWER_PREFIX + true);
            }
            output.append(line).append('\n');
        }
        throw new IOException("The worker has exited at bug=" + bug + " seed=" + seed + ": " + output);
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}
