package io.gridshed.settlement.verification;

import static com.google.common.base.Preconditions.checkNotNull;
import static io.gridshed.settlement.verification.PageReadings.MISSING;

import io.gridshed.settlement.verification.ProfileBuilder.Profile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Method version 2 of {@code control_group}. Every device type is compared with its controls, however few they are. A
 * day-matching method replaces them only if no control of the device's type has reported.
 */
final class ControlGroupVersion2 implements ControlGroupMethod {
    private record ModelKey(StratumKey stratum, String deviceType) {}

    private final DeviceInputs device;
    private final Map<StratumKey, ControlSums> controlSums;
    private final Map<ModelKey, StratumModel> models = new HashMap<>();
    private final Map<String, HandoverRates> ratesByDeviceType = new HashMap<>();
    private final Profile zeroProfile;
    private @Nullable StratumModel currentModel;

    ControlGroupVersion2(DeviceInputs device, Map<StratumKey, ControlSums> controlSums) {
        this.device = device;
        this.controlSums = controlSums;
        zeroProfile = new Profile(new long[device.positions.measuredCount()], List.of());
    }

    @Override
    public List<ControlSums> sumControls(List<Participant> page) {
        Map<StratumKey, ControlSums> sumsByStratum = new HashMap<>();
        Map<StratumKey, ExposureSums> exposuresByStratum = new HashMap<>();
        for (Participant participant : page) {
            device.selectDevice(participant);
            Profile profile = device.readDevice(device.averageProfiles, participant);
            long[] profileValues = (profile == null ? zeroProfile : profile).values();
            ControlSums sums = sumsByStratum.computeIfAbsent(
                    new StratumKey(participant.stratum(), profile != null),
                    key -> ControlSums.createEmpty(key, participant.deviceType(), device.positions.measuredCount()));
            sums.requireArms().addDevice(participant.treated(), device.eventDayValues, profileValues);
            if (!participant.resolveCurtailedSpans().isEmpty()) {
                addExposures(
                        participant,
                        profileValues,
                        exposuresByStratum.computeIfAbsent(
                                sums.key(), _ -> ExposureSums.createEmpty(device.windowGridValues.length)));
            }
            if (!participant.treated()) {
                sumsByStratum.put(
                        sums.key(),
                        sums.addControl(device.eventDayValues, profileValues, device.positions.windowEnd()));
            }
        }
        return sumsByStratum.values().stream()
                .map(sums -> sums.withExposures(exposuresByStratum.get(sums.key())))
                .toList();
    }

    @Override
    public Estimate estimateBaseline(Participant participant) {
        Profile ownProfile = device.readDevice(device.averageProfiles, participant);
        Profile profile = ownProfile == null ? zeroProfile : ownProfile;
        var key = new StratumKey(participant.stratum(), ownProfile != null);
        ControlSums sums = checkNotNull(controlSums.get(key), "The control sums lack %s", key);
        StratumModel model = models.computeIfAbsent(
                new ModelKey(key, participant.deviceType()),
                _ -> new StratumModel(
                        sums, listSums(participant.deviceType()), device.parameters.minimumControlCount()));
        currentModel = model;
        Baseline baseline = model.createBaseline(profile.values());

        int readingCount = 0;
        int comparedCount = 0;
        Positions positions = device.credit.getPositions();
        for (int position = positions.rampInStart();
                participant.treated() && position < positions.windowEnd();
                position++) {
            if (device.eventDayValues[position] == MISSING) {
                continue;
            }
            readingCount++;
            if (baseline.isDefined(position)) {
                comparedCount++;
                if (sums.requireArms().lacksControls(position)) {
                    device.flags.add(ResultFlag.POOLED_CONTROLS);
                }
            }
        }
        if (readingCount > 0 && comparedCount == 0) {
            return estimateWithoutControls(participant);
        }
        if (ownProfile == null) {
            device.flags.add(ResultFlag.NO_PROFILE);
        }
        if (participant.treated() && sums.reportingCount() < device.parameters.minimumControlCount()) {
            device.flags.add(ResultFlag.SMALL_CONTROL_GROUP);
        }
        return new Estimate(
                BaselineMethod.CONTROL_GROUP,
                baseline,
                profile.selectedDays(),
                adjustHandovers(participant, baseline),
                key);
    }

    @Override
    public void addResiduals(Baseline baseline, UnitSpan unit, StratumKey key, UnitStatistics statistics) {
        statistics.addControl(
                unit,
                key,
                checkNotNull(currentModel).computeError(baseline, device.eventDayValues, device.credit.getPositions()));
    }

    @Override
    public boolean hasVariance(int position) {
        return checkNotNull(currentModel).hasVariance(position);
    }

    private void addExposures(Participant participant, long[] profile, ExposureSums sums) {
        for (int offset = 0; offset < device.windowGridValues.length; offset++) {
            long profileValue = profile[device.positions.windowStart() + offset];
            if (device.windowGridValues[offset] != MISSING && profileValue != MISSING) {
                sums.addReading(
                        offset, computeExposure(participant, offset), device.windowGridValues[offset], profileValue);
            }
        }
    }

    /** Adjusts the credit of each interval in which the device passed between two events, and returns {@link ResultRow#adjustment}. */
    private String adjustHandovers(Participant participant, Baseline baseline) {
        if (!participant.treated() || participant.resolveCurtailedSpans().size() < 2) {
            return "";
        }
        HandoverRates rates = ratesByDeviceType.computeIfAbsent(
                participant.deviceType(), type -> new HandoverRates(device.parameters, listSums(type)));
        for (int offset = 0; offset < device.windowGridValues.length; offset++) {
            Exposure exposure = computeExposure(participant, offset);
            if (exposure.isHandover()
                    && device.windowGridValues[offset] != MISSING
                    && baseline.isDefined(device.positions.windowStart() + offset)) {
                IntervalShare share =
                        IntervalShare.combineShares(participant.resolveIntervalShares(), offset, offset + 1);
                if (share.followsPeriods()) {
                    device.credit.setHandoverWh(
                            offset, exposure.computeHandoverWh(rates.getRates(offset), share.computeFraction()));
                }
            }
        }
        long milliwattHours = device.credit.sumHandoverMilliwattHours();
        return milliwattHours == 0 ? "" : "handover " + milliwattHours + "/1000";
    }

    /** Crediting nothing to a device without controls and history would bias the total of every small fleet. */
    private Estimate estimateWithoutControls(Participant participant) {
        device.flags.add(ResultFlag.FALLBACK);
        Estimate matched = device.matchDays(BaselineMethod.PJM_4_OF_5, device.fallbackProfiles, participant);
        Baseline leadBaseline = matched.baseline() == null ? device.averageLeadIntervals() : null;
        if (leadBaseline == null) {
            return matched;
        }
        device.flags.remove(ResultFlag.INSUFFICIENT_HISTORY);
        device.flags.add(ResultFlag.METER_BEFORE);
        return new Estimate(matched.method(), leadBaseline, List.of(), "", null);
    }

    private Exposure computeExposure(Participant participant, int offset) {
        return Exposure.computeExposure(
                participant.resolveCurtailedSpans(), offset, device.parameters.intervalSeconds());
    }

    private List<ControlSums> listSums(String deviceType) {
        return controlSums.values().stream()
                .filter(sums -> sums.requireArms().deviceType().equals(deviceType))
                .toList();
    }
}
