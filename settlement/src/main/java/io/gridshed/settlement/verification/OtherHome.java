package io.gridshed.settlement.verification;

/**
 * A further home or program that took part in the event through a row: one that an import gave its device during the event, or that
 * of a device in the same home which has no row.
 *
 * @param treated whether the device was curtailed there; otherwise it only could have been
 * @param intervals the offsets of the window whose shed belongs there; may be empty
 * @param shedWh that part of the row's {@code shed_wh}. The verifier sets it.
 */
public record OtherHome(String homeId, String program, boolean treated, IntervalRange intervals, long shedWh) {
    OtherHome withShed(long newShedWh) {
        return new OtherHome(homeId, program, treated, intervals, newShedWh);
    }
}
