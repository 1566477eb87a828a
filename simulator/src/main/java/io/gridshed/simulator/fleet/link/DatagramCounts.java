package io.gridshed.simulator.fleet.link;

/** Datagrams that real sockets sent, received, and refused to send. */
public record DatagramCounts(long sentCount, long receivedCount, long dropCount) {
    public static final DatagramCounts ZERO = new DatagramCounts(0, 0, 0);

    public DatagramCounts addCounts(DatagramCounts other) {
        return new DatagramCounts(
                sentCount + other.sentCount, receivedCount + other.receivedCount, dropCount + other.dropCount);
    }

    public DatagramCounts subtractCounts(DatagramCounts other) {
        return addCounts(new DatagramCounts(-other.sentCount, -other.receivedCount, -other.dropCount));
    }
}
