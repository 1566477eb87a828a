package io.gridshed.cli.bench;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Measures the memory of another process. All but {@link #measureLiveHeapBytes} need Linux. */
public final class ProcessMemory {
    private ProcessMemory() {}

    /** Runs a full collection in {@code jvm}. */
    public static long measureLiveHeapBytes(ProcessHandle jvm) throws IOException {
        return parseLiveBytes(runDiagnosticCommand(jvm, "GC.class_histogram"));
    }

    /** Returns the live heap plus what glibc's malloc has in use, which includes TLS state and direct buffers. */
    public static long measureAllocatedBytes(ProcessHandle jvm) throws IOException {
        return measureLiveHeapBytes(jvm) + parseMallocBytes(runDiagnosticCommand(jvm, "System.native_heap_info"));
    }

    /** Leaves out filler objects, which mark the free gaps that a collector has not compacted. */
    static long parseLiveBytes(String histogram) throws IOException {
        long fillerBytes =
                findNumbers(histogram, "(\\d+) +\\S*jdk.internal.vm.Filler").sum();
        return findLastNumber(histogram, "Total +\\d+ +(\\d+)") - fillerBytes;
    }

    /** @param statistics the output of malloc_info(3), which lists each arena and then their totals */
    static long parseMallocBytes(String statistics) throws IOException {
        return findLastSize(statistics, "current")
                + findLastSize(statistics, "mmap")
                - findLastSize(statistics, "fast")
                - findLastSize(statistics, "rest");
    }

    private static long findLastSize(String statistics, String type) throws IOException {
        return findLastNumber(statistics, "type=\"" + type + "\"[^>]* size=\"(\\d+)\"");
    }

    private static long findLastNumber(String text, String regex) throws IOException {
        return findNumbers(text, regex)
                .reduce((_, later) -> later)
                .orElseThrow(() -> new IOException("No match of regex=" + regex + " in: " + text));
    }

    private static LongStream findNumbers(String text, String regex) {
        return Pattern.compile(regex).matcher(text).results().mapToLong(match -> Long.parseLong(match.group(1)));
    }

    private static String runDiagnosticCommand(ProcessHandle jvm, String name) throws IOException {
        Path program = Path.of(System.getProperty("java.home"), "bin", "jcmd");
        try (BufferedReader output = new ProcessBuilder(program.toString(), Long.toString(jvm.pid()), name)
                .redirectErrorStream(true)
                .start()
                .inputReader()) {
            return output.readAllAsString();
        }
    }
}
