package io.gridshed.gateway;

import io.gridshed.agent.AgentSettings;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.gateway.shard.BarrierWait;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.credential.Secret;
import java.util.List;
import java.util.Map;

/** One gateway of a {@link SimulatedCell} with one enrolled device, for the tests of the transports' packages. */
public final class SimulatedGateway {
    private final SimulatedCell cell = new SimulatedCell(1, AgentSettings.DEFAULTS, Map.of());

    public GatewayCore getCore() {
        return cell.nodes.getFirst().core;
    }

    public List<Secret> getDeviceSecrets() {
        return SimulatedCell.DEVICE_SECRETS;
    }

    public DeviceCredentials getCredentials() {
        return cell.devices.getFirst().credentials;
    }

    public boolean isDeviceOptedOut() {
        return cell.log.getCommittedState().isOptedOutLocally(0);
    }

    public boolean isDeviceObserved() {
        return cell.nodes.getFirst().observations.getLastHeardMillis(0) != DeviceObservations.NONE;
    }

    /** Completes the node's first read barrier. */
    public void completeBarrier() {
        var barrier = getCore().getBarriers().startWait();
        while (barrier.pollState() == BarrierWait.State.PENDING) {
            advanceClock(1);
        }
    }

    public void setCutOff(boolean isCutOff) {
        cell.nodes.getFirst().control.isCutOff = isCutOff;
    }

    /** Commits a new key, which {@link #getCredentials()} returns from then on. */
    public void rotateKey() {
        rotateKey(1);
    }

    public void rotateKey(int keyGeneration) {
        cell.log.setKeyGeneration(0, keyGeneration);
        cell.devices.set(0, cell.createDevice(0, keyGeneration));
    }

    public void raiseEpoch(long epoch) {
        cell.log.raiseEpoch(epoch);
    }

    public void startRebuild() {
        cell.log.startRebuild();
    }

    public void advanceClock(long durationMillis) {
        cell.clock.advanceBy(durationMillis);
    }
}
