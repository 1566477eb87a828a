package io.gridshed.connector.ocpp.simulated;

import io.gridshed.connector.ocpp.CommandId;
import io.gridshed.settlement.readings.MeterRegister;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The meter, contactor and connection of a {@link SimulatedCharger}. No method calls back into it. */
public interface ChargerPlatform {
    /** @param timeMillis a reference time that may lie in the past, but not before that of an earlier call */
    long readEnergyWattHours(long timeMillis);

    int readPowerWatts();

    /** @param profile the one that limits the power from now on, or null */
    void applyLimit(@Nullable StoredProfile profile);

    void sendText(String text);

    void sendPing();

    /** Is called before the result of a profile call is sent. {@code profile} is null for a clear. */
    default void onCommandAccepted(CommandId commandId, @Nullable StoredProfile profile) {}

    default void onRegistersAcknowledged(List<MeterRegister> registers) {}
}
