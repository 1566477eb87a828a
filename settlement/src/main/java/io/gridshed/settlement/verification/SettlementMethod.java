package io.gridshed.settlement.verification;

/** A baseline method on one source. Its name is the method's, after {@code premises:} for that source. */
public record SettlementMethod(MeterSource source, BaselineMethod method) {
    private static final String PREMISES_PREFIX = MeterSource.PREMISES + ":";

    /** @throws IllegalArgumentException if {@code name} is unknown */
    public static SettlementMethod parseName(String name) {
        return name.regionMatches(/* ignoreCase= */ true, 0, PREMISES_PREFIX, 0, PREMISES_PREFIX.length())
                ? new SettlementMethod(
                        MeterSource.PREMISES, BaselineMethod.parseName(name.substring(PREMISES_PREFIX.length())))
                : new SettlementMethod(MeterSource.DEVICES, BaselineMethod.parseName(name));
    }

    @Override
    public String toString() {
        return source == MeterSource.PREMISES ? PREMISES_PREFIX + method : method.toString();
    }
}
