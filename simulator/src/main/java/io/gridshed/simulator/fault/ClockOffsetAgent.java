package io.gridshed.simulator.fault;

import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.LongSupplier;

/**
 * A Java agent that shifts a server's wall clock by the offset in a memory-mapped file. It replaces the one field
 * through which server code reads that clock, so the server has no fault switch of its own. It cannot rewrite the class,
 * which the JVM loads from its AOT cache before any agent runs.
 */
public final class ClockOffsetAgent {
    private static final VarHandle OFFSET_MILLIS = ValueLayout.JAVA_LONG.varHandle();

    private ClockOffsetAgent() {}

    public static void premain(String offsetFile) throws IOException, ReflectiveOperationException {
        MemorySegment offset = mapOffsetFile(Path.of(offsetFile), Arena.global());
        LongSupplier shiftedClock = () -> System.currentTimeMillis() + (long) OFFSET_MILLIS.getVolatile(offset, 0L);
        Field wallClock = SystemTimeSource.class.getDeclaredField("wallClock");
        wallClock.setAccessible(true);
        wallClock.set(null, shiftedClock);
    }

    public static MemorySegment mapOffsetFile(Path file, Arena arena) throws IOException {
        try (var channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES, arena);
        }
    }
}
