package io.gridshed.simulator.appliance;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.protocol.message.Limits.checkRange;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;
import static java.util.Objects.requireNonNullElse;

import io.gridshed.cellstate.CellInputs;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.simulator.fleet.settings.Distribution;

/**
 * An item of the scenario key {@code fleet.device_types.TYPE.metering}.
 *
 * @param refreshS the age that a reported power may reach, in wall seconds
 * @param solarKw the peak output of a solar array behind the same meter, drawn once per device
 */
public record MeteringClass(Double fraction, MeteringKind kind, int refreshS, Distribution solarKw) {
    private static final Distribution NO_SOLAR = Distribution.ofConstant(0);

    /** A power meter whose value is always current. */
    static final MeteringClass DEFAULT = new MeteringClass(1.0, MeteringKind.METERED, 0, NO_SOLAR);

    public MeteringClass {
        checkFraction("fraction", checkPresent("fraction", fraction));
        kind = requireNonNullElse(kind, MeteringKind.METERED);
        checkRange("refresh_s", refreshS, 0, CellInputs.MAX_REFRESH_SECONDS);
        solarKw = requireNonNullElse(solarKw, NO_SOLAR);
        checkNonNegative("solar_kw", solarKw.getMinimum());
        checkArgument(
                kind == MeteringKind.METERED || solarKw.equals(NO_SOLAR),
                "solar_kw requires kind=metered, but kind=%s",
                kind.getExternalName());
    }
}
