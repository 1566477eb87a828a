package io.gridshed.protocol.crypto;

import static io.gridshed.protocol.crypto.AesBlockCipher.BLOCK_LENGTH;
import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's block function, whose round keys this class overwrites in place. It needs {@code
 * --add-opens=java.base/com.sun.crypto.provider=ALL-UNNAMED}. journal/datagram-path.md compares the alternatives.
 */
final class InPlaceAesEngine implements AesEngine {
    private record Handles(
            MethodHandle constructor, MethodHandle initializer, MethodHandle roundKeyGetter, MethodHandle encryptor) {}

    private static final @Nullable Handles HANDLES = findHandles();

    private final Object cipher;
    private final int[] roundKeys;

    InPlaceAesEngine() {
        Handles handles = Objects.requireNonNull(HANDLES);
        try {
            cipher = handles.constructor().invoke();
            handles.initializer().invoke(cipher, false, "AES", new byte[BLOCK_LENGTH]);
            roundKeys = (int[]) handles.roundKeyGetter().invoke(cipher);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot initialize the JDK's AESCrypt", e);
        }
        verifyAgainstPublicApi();
    }

    /** Returns whether the JDK's implementation is open to this class and has the members that it has in JDK 25. */
    static boolean isAvailable() {
        return HANDLES != null;
    }

    @Override
    public void setKey(long keyHigh, long keyLow) {
        AesKeySchedule.expandKey(keyHigh, keyLow, roundKeys);
    }

    @Override
    public void encryptBlocks(byte[] input, int length, byte[] output) {
        // The intrinsic checks no bounds.
        Objects.checkFromIndexSize(0, length, Math.min(input.length, output.length));
        try {
            for (int offset = 0; offset + BLOCK_LENGTH <= length; offset += BLOCK_LENGTH) {
                Objects.requireNonNull(HANDLES).encryptor().invokeExact(cipher, input, offset, output, offset);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("AES failed on length=" + length, e);
        }
    }

    /** A JDK that read its round keys from elsewhere would otherwise encrypt everything under the zero key. */
    private void verifyAgainstPublicApi() {
        if (!Arrays.equals(encryptTestBlock(this), encryptTestBlock(new JceAesEngine()))) {
            throw new IllegalStateException("AESCrypt of java.version=" + Runtime.version()
                    + " has another key layout; run without --add-opens for com.sun.crypto.provider");
        }
    }

    private static byte[] encryptTestBlock(AesEngine engine) {
        byte[] output = new byte[BLOCK_LENGTH];
        engine.setKey(0x0001_0203_0405_0607L, 0x0809_0A0B_0C0D_0E0FL);
        engine.encryptBlocks(new byte[BLOCK_LENGTH], BLOCK_LENGTH, output);
        return output;
    }

    private static @Nullable Handles findHandles() {
        try {
            Class<?> type = Class.forName("com.sun.crypto.provider.AESCrypt");
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            MethodHandle encryptor = lookup.findVirtual(
                    type, "encryptBlock", methodType(void.class, byte[].class, int.class, byte[].class, int.class));
            return new Handles(
                    lookup.findConstructor(type, methodType(void.class)),
                    lookup.findVirtual(type, "init", methodType(void.class, boolean.class, String.class, byte[].class)),
                    lookup.findGetter(type, "K", int[].class),
                    encryptor.asType(encryptor.type().changeParameterType(0, Object.class)));
        } catch (ReflectiveOperationException _) {
            return null;
        }
    }
}
