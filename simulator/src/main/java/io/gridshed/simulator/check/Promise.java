package io.gridshed.simulator.check;

/** What a history is checked for. */
public enum Promise {
    P1("No device applies a command older than one it already applied."),
    P2("No two different commands for a device share a sequence number."),
    P3("An acknowledged event, amend or cancel survives any crash."),
    P4("After a cancel is acknowledged, every device that contacts its region receives it."),
    P5("No device stays curtailed past its expiry."),
    P6("Exempt or opted-out devices never receive a curtailment."),
    P7("Each reading counts at most once, and an acknowledged reading is never lost."),
    P8("Results are append-only versions."),
    P9("A region cut off from the center keeps running its events."),
    P10("New events are refused for a cut-off region, and a refused event commands no device."),
    SCOPE("Every curtailment belongs to an accepted event and stays in its scope.");

    private final String statement;

    Promise(String statement) {
        this.statement = statement;
    }

    public String getStatement() {
        return statement;
    }
}
