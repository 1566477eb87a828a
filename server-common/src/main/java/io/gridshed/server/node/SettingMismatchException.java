package io.gridshed.server.node;

/** This node's {@code cluster.yaml} contradicts a setting that its site has logged. The node exits as for any invalid file. */
public final class SettingMismatchException extends RuntimeException {
    public SettingMismatchException(String setting, int configuredValue, int loggedValue) {
        super("The cluster.yaml of this node has %s=%d, but its site has %s=%d, which cannot change"
                .formatted(setting, configuredValue, setting, loggedValue));
    }
}
