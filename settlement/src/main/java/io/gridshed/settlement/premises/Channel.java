package io.gridshed.settlement.premises;

/** The direction of the energy in a series. A meter has a series per channel and register; nearly all have one register. */
public enum Channel {
    IMPORT,
    EXPORT,
    /** Import less export. */
    NET;

    public static final int COUNT = 3;

    public static Channel fromSeriesCode(int seriesCode) {
        return switch (seriesCode % COUNT) {
            case 0 -> IMPORT;
            case 1 -> EXPORT;
            default -> NET;
        };
    }

    /** @param register counts from 0 */
    public int getSeriesCode(int register) {
        return register * COUNT
                + switch (this) {
                    case IMPORT -> 0;
                    case EXPORT -> 1;
                    case NET -> 2;
                };
    }
}
