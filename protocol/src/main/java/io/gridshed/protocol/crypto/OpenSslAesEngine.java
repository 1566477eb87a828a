package io.gridshed.protocol.crypto;

import static io.gridshed.protocol.crypto.AesBlockCipher.BLOCK_LENGTH;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.Optional;

/** AES through the EVP interface of the system's OpenSSL 3, which allocates nothing at a change of key. */
@SuppressWarnings("restricted")
final class OpenSslAesEngine implements AesEngine {
    private static final int BUFFER_LENGTH = 16 * BLOCK_LENGTH;
    private static final Optional<SymbolLookup> LIBRARY = findLibrary();

    /** Pointers are passed as longs. None of these functions blocks or calls back. */
    private static final class Evp {
        static final MethodHandle AES_128_ECB = bindFunction("EVP_aes_128_ecb", FunctionDescriptor.of(JAVA_LONG));
        static final MethodHandle CONTEXT_NEW = bindFunction("EVP_CIPHER_CTX_new", FunctionDescriptor.of(JAVA_LONG));
        static final MethodHandle CONTEXT_FREE =
                bindFunction("EVP_CIPHER_CTX_free", FunctionDescriptor.ofVoid(JAVA_LONG));
        static final MethodHandle ENCRYPT_INIT = bindFunction(
                "EVP_EncryptInit_ex",
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
        static final MethodHandle ENCRYPT_UPDATE = bindFunction(
                "EVP_EncryptUpdate",
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final Cleaner CLEANER = Cleaner.create();

        private static MethodHandle bindFunction(String name, FunctionDescriptor descriptor) {
            return Linker.nativeLinker()
                    .downcallHandle(LIBRARY.orElseThrow().findOrThrow(name), descriptor, Linker.Option.critical(false));
        }
    }

    /** The key or the blocks, followed by the output length of {@code EVP_EncryptUpdate}. */
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_LENGTH + Integer.BYTES);

    private final long address = MemorySegment.ofBuffer(buffer).address();
    private final long contextPointer = createContext();

    OpenSslAesEngine() {
        long pointer = contextPointer;
        Evp.CLEANER.register(this, () -> freeContext(pointer));
    }

    static boolean isAvailable() {
        return LIBRARY.isPresent() && ValueLayout.ADDRESS.byteSize() == Long.BYTES;
    }

    @Override
    public void setKey(long keyHigh, long keyLow) {
        buffer.putLong(0, keyHigh);
        buffer.putLong(Long.BYTES, keyLow);
        try {
            checkResult((int) Evp.ENCRYPT_INIT.invokeExact(contextPointer, 0L, 0L, address, 0L));
        } catch (Throwable e) {
            throw new IllegalStateException("EVP_EncryptInit_ex refused a 128-bit key", e);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    @Override
    public void encryptBlock(long high, long low, long[] output) {
        buffer.putLong(0, high).putLong(Long.BYTES, low);
        encryptBuffer(BLOCK_LENGTH);
        output[0] = buffer.getLong(0);
        output[1] = buffer.getLong(Long.BYTES);
    }

    @Override
    public void encryptBlocks(byte[] input, int length, byte[] output) {
        for (int offset = 0; offset + BLOCK_LENGTH <= length; offset += BUFFER_LENGTH) {
            int partLength = Math.min(BUFFER_LENGTH, length - offset) & -BLOCK_LENGTH;
            // With PerMethodTrapLimit=0, MemorySegment.copy calls into the JVM for the array's length.
            for (int index = 0; index < partLength; index += Long.BYTES) {
                buffer.putLong(index, AesBlockCipher.getLong(input, offset + index));
            }
            encryptBuffer(partLength);
            for (int index = 0; index < partLength; index += Long.BYTES) {
                AesBlockCipher.putLong(output, offset + index, buffer.getLong(index));
            }
        }
    }

    private void encryptBuffer(int length) {
        try {
            checkResult((int)
                    Evp.ENCRYPT_UPDATE.invokeExact(contextPointer, address, address + BUFFER_LENGTH, address, length));
        } catch (Throwable e) {
            throw new IllegalStateException("EVP_EncryptUpdate failed on length=" + length, e);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    private static long createContext() {
        try {
            long pointer = (long) Evp.CONTEXT_NEW.invokeExact();
            checkResult(
                    pointer == 0
                            ? 0
                            : (int) Evp.ENCRYPT_INIT.invokeExact(
                                    pointer, (long) Evp.AES_128_ECB.invokeExact(), 0L, 0L, 0L));
            return pointer;
        } catch (Throwable e) {
            throw new IllegalStateException("OpenSSL cannot create an AES-128-ECB context", e);
        }
    }

    private static void freeContext(long pointer) {
        try {
            Evp.CONTEXT_FREE.invokeExact(pointer);
        } catch (Throwable e) {
            throw new IllegalStateException("EVP_CIPHER_CTX_free failed", e);
        }
    }

    private static void checkResult(int result) {
        if (result != 1) {
            throw new IllegalStateException("OpenSSL returned result=" + result);
        }
    }

    private static Optional<SymbolLookup> findLibrary() {
        try {
            return Optional.of(SymbolLookup.libraryLookup("libcrypto.so.3", Arena.global()));
        } catch (IllegalArgumentException | IllegalCallerException _) {
            return Optional.empty();
        }
    }
}
