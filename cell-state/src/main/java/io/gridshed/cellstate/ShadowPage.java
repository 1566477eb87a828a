package io.gridshed.cellstate;

import static com.google.common.base.Preconditions.checkState;

import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The shadows of {@link #SIZE} consecutive devices, as a 2-byte code per device and a dictionary. Code 0 means no shadow.
 *
 * <p>One thread writes; any thread reads without locks. A code never changes its meaning, so a page with a full
 * dictionary is replaced by a {@link #compactPage compacted copy}.
 */
@SuppressWarnings("ReferenceEquality") // All devices of one decision share one instance.
final class ShadowPage {
    static final int SHIFT = 14;
    static final int SIZE = 1 << SHIFT;

    private static final int MIN_FREE_CODE_COUNT = 64;
    private static final VarHandle CODE = MethodHandles.arrayElementVarHandle(char[].class);

    private final char[] codes;
    private final Shadow[] shadowsByCode;

    /** The release before the device's present curtailment or ramp. No entry depends on it, and a snapshot lacks it. */
    private final @Nullable Shadow[] precedingReleasesByCode;

    /** The code that last replaced each code. */
    private final char[] successorsByCode;

    private int codeCount = 1;

    /** The successors from {@link #firstNewCode} on were derived by this function. */
    private @Nullable UnaryOperator<Shadow> lastDerivation;

    private int firstNewCode;

    ShadowPage() {
        this(new char[SIZE], MIN_FREE_CODE_COUNT);
    }

    private ShadowPage(char[] codes, int capacity) {
        this.codes = codes;
        shadowsByCode = new Shadow[capacity];
        precedingReleasesByCode = new Shadow[capacity];
        successorsByCode = new char[capacity];
    }

    Shadow getShadow(int deviceIndex) {
        return shadowsByCode[getCode(deviceIndex)];
    }

    /** See {@link ShadowStore#getNextShadow}. */
    Shadow getNextShadow(int deviceIndex, long appliedIndex) {
        int code = getCode(deviceIndex);
        Shadow shadow = shadowsByCode[code];
        if (shadow.getKind() != ShadowKind.SHADOW_KIND_RAMP || appliedIndex <= 0) {
            return shadow;
        }
        Shadow release = precedingReleasesByCode[code];
        return release != null && release.getEpoch() == shadow.getEpoch() && appliedIndex < release.getIndex()
                ? release
                : shadow;
    }

    /**
     * Replaces the shadows of {@code deviceIndexes} from {@code start} to before {@code end}, and returns the position of the
     * first device that is in another page or found the dictionary full.
     *
     * @param deriveShadow a pure function, which gets the default instance for a device without a shadow
     */
    int replaceShadows(int[] deviceIndexes, int start, int end, UnaryOperator<Shadow> deriveShadow) {
        int pageIndex = deviceIndexes[start] >>> SHIFT;
        if (deriveShadow != lastDerivation) {
            lastDerivation = deriveShadow;
            firstNewCode = codeCount;
        }
        int position = start;
        for (; position < end && deviceIndexes[position] >>> SHIFT == pageIndex; position++) {
            int offset = deviceIndexes[position] & (SIZE - 1);
            int code = codes[offset];
            if (successorsByCode[code] < firstNewCode) {
                if (isFull()) {
                    break;
                }
                successorsByCode[code] = deriveCode(deviceIndexes[position], code, deriveShadow);
            }
            CODE.setRelease(codes, offset, successorsByCode[code]);
        }
        return position;
    }

    boolean isFull() {
        return codeCount == shadowsByCode.length;
    }

    /** Returns an independent copy without the unused codes, and with at least as many free codes as used ones. */
    ShadowPage compactPage() {
        var newCodes = new char[codeCount];
        var compactedCodes = new char[SIZE];
        char usedCount = 1;
        for (int offset = 0; offset < SIZE; offset++) {
            int code = codes[offset];
            if (code != 0 && newCodes[code] == 0) {
                newCodes[code] = usedCount++;
            }
            compactedCodes[offset] = newCodes[code];
        }
        var copy = new ShadowPage(compactedCodes, 2 * usedCount + MIN_FREE_CODE_COUNT);
        copy.codeCount = usedCount;
        for (int code = 1; code < codeCount; code++) {
            if (newCodes[code] != 0) {
                copy.shadowsByCode[newCodes[code]] = shadowsByCode[code];
                copy.precedingReleasesByCode[newCodes[code]] = precedingReleasesByCode[code];
            }
        }
        return copy;
    }

    private int getCode(int deviceIndex) {
        return (char) CODE.getAcquire(codes, deviceIndex & (SIZE - 1));
    }

    private char deriveCode(int deviceIndex, int code, UnaryOperator<Shadow> deriveShadow) {
        Shadow previous = code == 0 ? Shadow.getDefaultInstance() : shadowsByCode[code];
        Shadow shadow = deriveShadow.apply(previous);
        // A second write by one entry would give two different states the same sequence number.
        checkState(
                code == 0 || previous.getIndex() < shadow.getIndex(),
                "deviceIndex=%s already has a state with an index of at least index=%s",
                deviceIndex,
                shadow.getIndex());
        Shadow release = null;
        if (code != 0 && Eligibility.isAssigned(shadow)) {
            boolean beginsCurtailment = previous.getKind() != ShadowKind.SHADOW_KIND_CURTAILMENT
                    && shadow.getKind() == ShadowKind.SHADOW_KIND_CURTAILMENT;
            release = beginsCurtailment ? previous : precedingReleasesByCode[code];
        }
        if (shadowsByCode[codeCount - 1] != shadow || precedingReleasesByCode[codeCount - 1] != release) {
            shadowsByCode[codeCount] = shadow;
            precedingReleasesByCode[codeCount++] = release;
        }
        return (char) (codeCount - 1);
    }
}
