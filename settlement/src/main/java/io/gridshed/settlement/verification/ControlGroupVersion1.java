package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.PageReadings.MISSING;

import io.gridshed.settlement.verification.ProfileBuilder.Profile;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Method version 1 of {@code control_group}. No new result uses it. Proofs and audits of results that were published with
 * it recompute their rows here, so its output must not change.
 */
final class ControlGroupVersion1 implements ControlGroupMethod {
    private static final int MIN_CONTROL_COUNT_WITHOUT_FALLBACK = 2;

    private final DeviceInputs device;
    private final Map<StratumKey, ControlSums> controlSums;
    private final int windowCount;
    private final int measuredCount;
    private final Profile unitProfile;

    ControlGroupVersion1(DeviceInputs device, Map<StratumKey, ControlSums> controlSums) {
        this.device = device;
        this.controlSums = controlSums;
        windowCount = device.positions.windowEnd();
        measuredCount = device.positions.measuredCount();
        long[] ones = new long[measuredCount];
        Arrays.fill(ones, 1);
        unitProfile = new Profile(ones, List.of());
    }

    @Override
    public List<ControlSums> sumControls(List<Participant> page) {
        Map<StratumKey, ControlSums> sumsByStratum = new HashMap<>();
        for (Participant control : page) {
            if (control.treated()) {
                continue;
            }
            device.selectDevice(control);
            Profile profile = device.readDevice(device.averageProfiles, control);
            StratumKey key = new StratumKey(control.stratum(), profile != null);
            ControlSums sums = sumsByStratum.computeIfAbsent(
                    key,
                    _ -> new ControlSums(
                            key,
                            0,
                            new long[measuredCount],
                            new long[measuredCount],
                            /* arms= */ null,
                            /* exposures= */ null));
            long[] profileValues = (profile == null ? unitProfile : profile).values();
            sumsByStratum.put(key, sums.addControl(device.eventDayValues, profileValues, windowCount));
        }
        return List.copyOf(sumsByStratum.values());
    }

    @Override
    public Estimate estimateBaseline(Participant participant) {
        boolean isBattery = participant.hasBatteryType();
        Profile profile = device.readDevice(device.averageProfiles, participant);
        if (isBattery && profile != null) {
            return device.adjustProfile(BaselineMethod.DIRECT_METERING, device.averageProfiles.calendar, profile);
        }
        ControlSums sums = controlSums.get(new StratumKey(participant.stratum(), profile != null));
        if (sums != null && (!participant.treated() || isSufficient(sums))) {
            return estimateFromControls(sums, profile, isBattery);
        }
        Profile fallbackProfile = isBattery ? null : device.fallbackProfiles.buildProfile();
        if (fallbackProfile == null && sums != null && sums.reportingCount() >= MIN_CONTROL_COUNT_WITHOUT_FALLBACK) {
            if (sums.reportingCount() < device.parameters.minimumControlCount()) {
                device.flags.add(ResultFlag.SMALL_CONTROL_GROUP);
            }
            return estimateFromControls(sums, profile, isBattery);
        }
        device.flags.add(ResultFlag.FALLBACK);
        device.readEventDay(device.fallbackProfiles.calendar, participant);
        BaselineMethod method = isBattery ? BaselineMethod.DIRECT_METERING : BaselineMethod.PJM_4_OF_5;
        return device.adjustProfile(method, device.fallbackProfiles.calendar, fallbackProfile);
    }

    @Override
    public void addResiduals(Baseline baseline, UnitSpan unit, StratumKey key, UnitStatistics statistics) {
        statistics
                .getStratum(key)
                .addUnweightedControl(baseline.subtractReadings(device.eventDayValues, device.credit, 0, windowCount, 0)
                        .unroundedWh());
    }

    @Override
    public boolean hasVariance(int position) {
        return true;
    }

    /** Returns whether the group is large enough and gives a factor for every window reading of the current device. */
    private boolean isSufficient(ControlSums sums) {
        for (int position = 0; position < windowCount; position++) {
            if (device.eventDayValues[position] != MISSING && sums.profileSums()[position] <= 0) {
                return false;
            }
        }
        return sums.reportingCount() >= device.parameters.minimumControlCount();
    }

    private Estimate estimateFromControls(ControlSums sums, @Nullable Profile ownProfile, boolean isBattery) {
        if (ownProfile == null) {
            device.flags.add(ResultFlag.NO_PROFILE);
        }
        Profile profile = ownProfile == null ? unitProfile : ownProfile;
        var baseline = new Baseline(
                profile.values(), sums.readingSums(), new long[measuredCount], sums.profileSums(), !isBattery);
        return new Estimate(BaselineMethod.CONTROL_GROUP, baseline, profile.selectedDays(), "", sums.key());
    }
}
