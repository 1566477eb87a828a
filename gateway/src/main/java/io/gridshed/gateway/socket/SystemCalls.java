package io.gridshed.gateway.socket;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Locale;

/** Calls the C library's socket functions on 64-bit Linux, and keeps the last {@code errno}. Not thread-safe. */
@SuppressWarnings("restricted")
final class SystemCalls {
    static final int EAFNOSUPPORT = 97;

    /** Each takes at most five integers or pointers, and returns an int that is negative on failure. */
    enum Function {
        SOCKET,
        SETSOCKOPT,
        GETSOCKOPT,
        BIND,
        GETSOCKNAME,
        RECVMMSG,
        SENDMMSG,
        IOCTL,
        CLOSE;

        @SuppressWarnings("ImmutableEnumChecker") // A segment of length 0 is only an address.
        private final MemorySegment symbol =
                Linker.nativeLinker().defaultLookup().findOrThrow(getSymbolName());

        private String getSymbolName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * Both supported calling conventions pass these arguments in registers, of which a function ignores the unused ones.
     * One signature thus serves all functions, and a node's start links two stubs instead of eight.
     */
    private static final FunctionDescriptor SIGNATURE =
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);

    private static final MethodHandle DOWNCALL =
            Linker.nativeLinker().downcallHandle(SIGNATURE, Linker.Option.captureCallState("errno"));
    private static final MethodHandle DOWNCALL_WITHOUT_ERRNO =
            Linker.nativeLinker().downcallHandle(SIGNATURE);
    private static final long ERRNO_OFFSET =
            Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));

    private final MemorySegment callState = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());

    int callFunction(Function function, long first, long second, long third, long fourth, long fifth) {
        try {
            return (int) DOWNCALL.invokeExact(function.symbol, callState, first, second, third, fourth, fifth);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call function=" + function.getSymbolName(), e);
        }
    }

    /**
     * Calls {@code recvmmsg}, {@code sendmmsg} or {@code ioctl}, and returns its result, or 0 on failure. It does not keep
     * {@code errno}, for which the JDK allocates at each call until C2 has compiled the caller.
     */
    static int callWithoutErrno(Function function, int descriptor, long second, long third) {
        try {
            return Math.max(0, (int)
                    DOWNCALL_WITHOUT_ERRNO.invokeExact(function.symbol, (long) descriptor, second, third, 0L, 0L));
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call function=" + function.getSymbolName(), e);
        }
    }

    /** Like {@link #callFunction}, but a failure throws. */
    int callChecked(Function function, long first, long second, long third, long fourth, long fifth)
            throws IOException {
        int result = callFunction(function, first, second, third, fourth, fifth);
        if (result < 0) {
            throw createException(function);
        }
        return result;
    }

    /** Returns the {@code errno} of the last call, if that failed. */
    int getErrorNumber() {
        return callState.get(JAVA_INT, ERRNO_OFFSET);
    }

    IOException createException(Function failedFunction) {
        int errorNumber = getErrorNumber();
        return new IOException(
                describeError(errorNumber) + " (" + failedFunction.getSymbolName() + ", errno=" + errorNumber + ")");
    }

    private static String describeError(int errorNumber) {
        Linker linker = Linker.nativeLinker();
        MethodHandle strerror = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("strerror"), FunctionDescriptor.of(ADDRESS, JAVA_INT));
        try {
            var text = (MemorySegment) strerror.invokeExact(errorNumber);
            return text.reinterpret(Integer.MAX_VALUE).getString(0);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call strerror with errno=" + errorNumber, e);
        }
    }
}
