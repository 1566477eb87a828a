package io.gridshed.protocol.message;

/**
 * One transmission of a desired state, as a push or inside a sync reply.
 *
 * @param deliverByMillis the region time after which a device discards a curtailment and pulls its state instead
 */
public record Command(DesiredState state, long deliverByMillis) {
    /** How far {@code deliverByMillis} lies after the transmission. */
    public static final long DELIVERY_WINDOW_MILLIS = 10_000;

    public Command {
        Limits.checkTime("deliverByMillis", deliverByMillis);
    }
}
