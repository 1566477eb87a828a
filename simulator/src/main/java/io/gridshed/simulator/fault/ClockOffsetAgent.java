package io.gridshed.simulator.fault;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that shifts a server's wall clock by the offset in a memory-mapped file. It rewrites the one method
 * through which server code reads that clock, so the server has no fault switch of its own.
 */
public final class ClockOffsetAgent implements ClassFileTransformer {
    private static final String CLOCK_CLASS = "io/gridshed/server/node/SystemTimeSource";
    private static final String CLOCK_METHOD = "getEpochMillis";

    private static MemorySegment offsetSegment = MemorySegment.NULL;

    private ClockOffsetAgent() {}

    public static void premain(String offsetFile, Instrumentation instrumentation)
            throws IOException, ClassNotFoundException {
        offsetSegment = mapOffsetFile(Path.of(offsetFile), Arena.global());
        var transformer = new ClockOffsetAgent();
        instrumentation.addTransformer(transformer);
        Class.forName(CLOCK_CLASS.replace('/', '.'));
        // While a transformer is registered, the JVM reads every class from its jar, also one that it has archived.
        instrumentation.removeTransformer(transformer);
    }

    /** Called by the rewritten method. */
    public static long getOffsetMillis() {
        return (long) ValueLayout.JAVA_LONG.varHandle().getVolatile(offsetSegment, 0L);
    }

    static MemorySegment mapOffsetFile(Path file, Arena arena) throws IOException {
        try (var channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES, arena);
        }
    }

    @Override
    public byte @Nullable [] transform(
            @Nullable ClassLoader loader,
            @Nullable String className,
            @Nullable Class<?> redefinedClass,
            @Nullable ProtectionDomain domain,
            byte[] classBytes) {
        if (!CLOCK_CLASS.equals(className)) {
            return null;
        }
        ClassTransform addOffset = ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString(CLOCK_METHOD), (code, element) -> {
                    if (element instanceof ReturnInstruction) {
                        code.invokestatic(
                                        ClassDesc.of(ClockOffsetAgent.class.getName()),
                                        "getOffsetMillis",
                                        MethodTypeDesc.of(ConstantDescs.CD_long))
                                .ladd();
                    }
                    code.with(element);
                });
        return ClassFile.of().transformClass(ClassFile.of().parse(classBytes), addOffset);
    }
}
