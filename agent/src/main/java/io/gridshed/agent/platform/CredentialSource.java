package io.gridshed.agent.platform;

import io.gridshed.protocol.credential.DeviceCredentials;

/** Reads what a device is provisioned with. */
public interface CredentialSource {
    DeviceCredentials getCredentials();
}
