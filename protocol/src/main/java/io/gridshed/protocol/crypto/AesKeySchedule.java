package io.gridshed.protocol.crypto;

/** The key expansion of AES-128 (FIPS 197, section 5.2). Like the JDK's, it indexes the 256-byte S-box with key bytes. */
final class AesKeySchedule {
    static final int WORD_COUNT = 44;

    private static final int FIELD_POLYNOMIAL = 0x11B;
    private static final int AFFINE_CONSTANT = 0x63;
    private static final byte[] S_BOX = computeSBox();

    private AesKeySchedule() {}

    /** Writes the encryption round keys as {@link #WORD_COUNT} big-endian words. */
    static void expandKey(long keyHigh, long keyLow, int[] roundKeys) {
        int first = (int) (keyHigh >>> Integer.SIZE);
        roundKeys[0] = first;
        int second = (int) keyHigh;
        roundKeys[1] = second;
        int third = (int) (keyLow >>> Integer.SIZE);
        roundKeys[2] = third;
        int fourth = (int) keyLow;
        roundKeys[3] = fourth;
        int roundConstant = 1;
        for (int index = 4; index < WORD_COUNT; index += 4) {
            roundKeys[index] = first ^= substituteWord(Integer.rotateLeft(fourth, Byte.SIZE)) ^ (roundConstant << 24);
            roundKeys[index + 1] = second ^= first;
            roundKeys[index + 2] = third ^= second;
            roundKeys[index + 3] = fourth ^= third;
            roundConstant = multiplyByTwo(roundConstant);
        }
    }

    private static int substituteWord(int word) {
        return S_BOX[word >>> 24] << 24
                | (S_BOX[(word >>> 16) & 0xFF] & 0xFF) << 16
                | (S_BOX[(word >>> 8) & 0xFF] & 0xFF) << 8
                | (S_BOX[word & 0xFF] & 0xFF);
    }

    /** The powers of 3 are all nonzero elements of the field, and the inverse of 3^n is 3^(255 - n). */
    private static byte[] computeSBox() {
        int[] powers = new int[256];
        powers[0] = 1;
        for (int exponent = 1; exponent < powers.length; exponent++) {
            powers[exponent] = powers[exponent - 1] ^ multiplyByTwo(powers[exponent - 1]);
        }
        byte[] table = new byte[256];
        table[0] = AFFINE_CONSTANT;
        for (int exponent = 0; exponent < 255; exponent++) {
            int inverse = powers[255 - exponent];
            int shifted = inverse ^ (inverse << 1) ^ (inverse << 2) ^ (inverse << 3) ^ (inverse << 4);
            table[powers[exponent]] = (byte) (shifted ^ (shifted >>> Byte.SIZE) ^ AFFINE_CONSTANT);
        }
        return table;
    }

    private static int multiplyByTwo(int element) {
        return (element << 1) ^ ((element >>> 7) * FIELD_POLYNOMIAL);
    }
}
