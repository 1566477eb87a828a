package io.gridshed.settlement.verification;

/**
 * Identifies a randomization unit by the lowest and highest index of its devices, which also tell a pass over pages when it has
 * seen all of them. Devices of other units can lie between.
 */
public record UnitSpan(int first, int last) implements Comparable<UnitSpan> {
    /** Orders spans by their end. */
    @Override
    public int compareTo(UnitSpan other) {
        return last == other.last ? Integer.compare(first, other.first) : Integer.compare(last, other.last);
    }
}
