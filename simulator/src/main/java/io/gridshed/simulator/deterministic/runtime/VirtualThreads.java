package io.gridshed.simulator.deterministic.runtime;

import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.util.concurrent.Executor;

/**
 * Creates virtual threads that a simulation schedules on its own thread, so that blocking production code runs
 * unchanged and in a reproducible order. A virtual thread that such a thread starts inherits its scheduler.
 *
 * <p>JDK 25 has no public API for the scheduler, so this needs {@code --add-opens java.base/java.lang=ALL-UNNAMED}. A
 * lock that is contended by a thread outside the simulation would make the order depend on real time; therefore one JVM
 * runs one simulation at a time.
 */
final class VirtualThreads {
    private static final Constructor<?> BUILDER_CONSTRUCTOR = findBuilderConstructor();

    private VirtualThreads() {}

    static Thread.Builder createBuilder(Executor scheduler) {
        try {
            return (Thread.Builder) BUILDER_CONSTRUCTOR.newInstance(scheduler);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot create a builder of virtual threads", e);
        }
    }

    private static Constructor<?> findBuilderConstructor() {
        try {
            Constructor<?> constructor = Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
                    .getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return constructor;
        } catch (ReflectiveOperationException | InaccessibleObjectException e) {
            throw new LinkageError("The simulation needs JDK 25 with --add-opens java.base/java.lang=ALL-UNNAMED", e);
        }
    }
}
