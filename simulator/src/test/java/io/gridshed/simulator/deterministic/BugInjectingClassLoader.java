package io.gridshed.simulator.deterministic;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Loads a second copy of the product, in which each method that an {@link InjectedBug} names first asks whether that
 * bug is active. One copy serves all bugs, so that it is compiled once.
 */
final class BugInjectingClassLoader extends ClassLoader {
    private static final String PRODUCT_PREFIX = "io.gridshed.";

    BugInjectingClassLoader() {
        super(BugInjectingClassLoader.class.getClassLoader());
    }

    /** Runs {@code seed} on the rewritten classes, and returns its violations. */
    List<?> findViolations(long seed) throws ReflectiveOperationException {
        Object result = loadClass(Simulation.class.getName())
                .getMethod("runSeed", long.class, Consumer.class)
                .invoke(null, seed, null);
        return (List<?>) result.getClass().getMethod("violations").invoke(result);
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith(PRODUCT_PREFIX) || name.equals(InjectedBug.class.getName())) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        return loaded == null ? defineCopy(name) : loaded;
    }

    private Class<?> defineCopy(String name) throws ClassNotFoundException {
        byte[] bytes;
        try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (input == null) {
                throw new ClassNotFoundException(name);
            }
            bytes = input.readAllBytes();
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
        for (InjectedBug bug : InjectedBug.values()) {
            for (InjectedBug.Patch patch : bug.patches) {
                if (name.equals(PRODUCT_PREFIX + patch.className())) {
                    bytes = applyPatch(bytes, bug, patch);
                }
            }
        }
        return defineClass(name, bytes, 0, bytes.length);
    }

    private static byte[] applyPatch(byte[] bytes, InjectedBug bug, InjectedBug.Patch patch) {
        ClassModel model = ClassFile.of().parse(bytes);
        Predicate<MethodModel> isPatched = method -> method.methodName().equalsString(patch.methodName());
        checkState(model.methods().stream().filter(isPatched).count() == 1, "%s does not name one method", patch);
        CodeTransform addPrefix = new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                code.loadConstant(bug.ordinal())
                        .invokestatic(
                                ClassDesc.of(InjectedBug.class.getName()),
                                "isActive",
                                MethodTypeDesc.of(ConstantDescs.CD_boolean, ConstantDescs.CD_int))
                        .ifThen(patch.prefix()::accept);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
        return ClassFile.of().transformClass(model, ClassTransform.transformingMethodBodies(isPatched, addPrefix));
    }
}
