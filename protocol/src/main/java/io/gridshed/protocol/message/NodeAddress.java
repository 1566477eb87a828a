package io.gridshed.protocol.message;

/** Where devices reach one node: UDP ports for syncs and for backlog, and a TCP port for MQTT over TLS. */
public record NodeAddress(String host, int devicePort, int backlogPort, int mqttPort) {
    public static final int MAX_HOST_LENGTH = 253;
    public static final int MAX_PORT = 65_535;

    public NodeAddress {
        if (host.isEmpty() || host.length() > MAX_HOST_LENGTH || !host.chars().allMatch(c -> c > ' ' && c < 0x7F)) {
            throw new IllegalArgumentException("host=" + host + " is not a host name or an IP address");
        }
        Limits.checkRange("devicePort", devicePort, 1, MAX_PORT);
        Limits.checkRange("backlogPort", backlogPort, 1, MAX_PORT);
        Limits.checkRange("mqttPort", mqttPort, 1, MAX_PORT);
    }

    /** Parses the form of {@link #toString()}. */
    public static NodeAddress parseAddress(String text) {
        int separatorIndex = text.lastIndexOf(':');
        String ports = text.substring(separatorIndex + 1);
        if (separatorIndex < 0 || !ports.matches("[0-9]{1,5}/[0-9]{1,5}/[0-9]{1,5}")) {
            throw new IllegalArgumentException("address=" + text + " is not HOST:DEVICE_PORT/BACKLOG_PORT/MQTT_PORT");
        }
        String[] parts = ports.split("/", -1);
        return new NodeAddress(
                text.substring(0, separatorIndex),
                Integer.parseInt(parts[0]),
                Integer.parseInt(parts[1]),
                Integer.parseInt(parts[2]));
    }

    /** Returns {@code HOST:DEVICE_PORT/BACKLOG_PORT/MQTT_PORT}. */
    @Override
    public String toString() {
        return host + ":" + devicePort + "/" + backlogPort + "/" + mqttPort;
    }
}
