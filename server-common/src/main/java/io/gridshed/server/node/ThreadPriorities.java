package io.gridshed.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Sets scheduling priorities. {@link Thread#setPriority} does not reach the Linux scheduler by default. */
public final class ThreadPriorities {
    private ThreadPriorities() {}

    /**
     * Adds {@code increment} to the nice value of the calling thread and of the threads that it starts later, which
     * needs no privilege. It does nothing outside Linux, where a nice value belongs to the whole process.
     */
    @SuppressWarnings("restricted")
    public static void lowerCurrentThread(int increment) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle nice = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        try {
            var _ = (int) nice.invokeExact(increment);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call nice with increment=" + increment, e);
        }
    }
}
