package io.gridshed.server.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the resident memory of a process from Linux's {@code /proc}. */
public final class ResidentMemory {
    private static final Pattern RESIDENT_LINE = Pattern.compile("VmRSS:\\s+(\\d+) kB");

    private ResidentMemory() {}

    static boolean isSupported() {
        return Files.exists(getStatusFile(ProcessHandle.current()));
    }

    public static long measureBytes(ProcessHandle process) {
        try {
            Matcher matcher = RESIDENT_LINE.matcher(Files.readString(getStatusFile(process)));
            if (!matcher.find()) {
                throw new IOException(getStatusFile(process) + " has no VmRSS");
            }
            return 1024 * Long.parseLong(matcher.group(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path getStatusFile(ProcessHandle process) {
        return Path.of("/proc", Long.toString(process.pid()), "status");
    }
}
