package io.gridshed.simulator.fleet.link;

/** The datagrams that have entered the links of {@code deviceCount} devices, in either direction, with their headers. */
public record LinkTraffic(int deviceCount, long datagramCount, long datagramBytes) {
    public static final LinkTraffic ZERO = new LinkTraffic(0, 0, 0);

    public LinkTraffic addTraffic(LinkTraffic other) {
        return new LinkTraffic(
                deviceCount + other.deviceCount,
                datagramCount + other.datagramCount,
                datagramBytes + other.datagramBytes);
    }
}
