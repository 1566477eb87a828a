package io.gridshed.protocol.message;

/**
 * The fields of a committed release on which a device acts. A node sends them to a device that has no session with it.
 *
 * @param releaseAtMillis the region time at which a running curtailment ends; 0 for immediately
 */
public record ReleaseToken(SequenceNumber sequenceNumber, long releaseAtMillis) {
    /** The index is encoded in 48 bits, which a log of 10,000 entries per second exhausts in 890 years. */
    public static final long MAX_INDEX = (1L << 48) - 1;

    /** The token of a device whose desired state is a curtailment. No stored sequence number is lower. */
    public static final ReleaseToken NO_RELEASE = new ReleaseToken(SequenceNumber.ZERO, 0);

    public ReleaseToken {
        Limits.checkRange("index", sequenceNumber.index(), 0, MAX_INDEX);
        Limits.checkTime("releaseAtMillis", releaseAtMillis);
    }

    /** Returns the token of a committed state. */
    public static ReleaseToken fromState(DesiredState state) {
        return state.action() instanceof Action.Release release
                ? new ReleaseToken(state.sequenceNumber(), release.releaseAtMillis())
                : NO_RELEASE;
    }

    /** Returns a state with the same effect as the committed one. It names no event and no comfort limit. */
    public DesiredState toState() {
        return new DesiredState(
                sequenceNumber, "", 0, new Action.Release(releaseAtMillis), ComfortLimit.APPLIANCE_DEFAULT, 0, 0);
    }
}
