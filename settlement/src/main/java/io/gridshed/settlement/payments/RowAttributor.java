package io.gridshed.settlement.payments;

import io.gridshed.proto.payments.MeasuredRow;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.MissedRelease;
import io.gridshed.settlement.verification.OtherHome;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * Says what each result row means for the pay of its homes and programs. It needs no rate and no other row, so a cell can apply it.
 *
 * @param output receives rows whose program is empty if the device has none
 */
public record RowAttributor(Consumer<MeasuredRow.Builder> output) {
    /** @param hasCurrentDeviceRows see {@link #addPremisesRow} */
    public void addRow(ResultRow row, String program, VerificationParameters parameters, boolean hasCurrentDeviceRows) {
        boolean isMeasured = row.countMeasuredIntervals(parameters) > 0
                || row.countExpectedIntervals(parameters) == 0
                || row.shedWh() != 0;
        if (parameters.resolveSource() == MeterSource.DEVICES) {
            addDeviceRow(row, program, isMeasured, ShedScale.computeScale(row, parameters)::scaleShed);
        } else {
            addPremisesRow(row, program, isMeasured, hasCurrentDeviceRows);
        }
        addMissedRelease(row, program, parameters);
    }

    /** @param isMeasured whether {@code row} has an interval with a reading and a baseline */
    public void addDeviceRow(ResultRow row, String program, boolean isMeasured) {
        addDeviceRow(row, program, isMeasured, LongUnaryOperator.identity());
    }

    /** @param scaleShed converts the row's shed to its weight among the home's programs; see {@link ShedScale} */
    public void addDeviceRow(ResultRow row, String program, boolean isMeasured, LongUnaryOperator scaleShed) {
        Participant device = row.participant();
        MeasuredRow common = MeasuredRow.newBuilder()
                .setIsMeasured(isMeasured)
                .setIsIneligible(!device.earnsCredits())
                .setHasMissingReadings(device.treated() && (!isMeasured || row.missingIntervalCount() > 0))
                .build();
        addParticipant(
                device,
                program,
                common.toBuilder()
                        .setShedWh(row.computeOwnShedWh())
                        .setScaledShedWh(scaleShed.applyAsLong(row.computeOwnShedWh()))
                        .setHasTreatedDeviceRow(device.treated())
                        .setEarnsCredits(device.earnsCredits()));
        for (OtherHome other : device.resolveOtherHomes()) {
            addOtherHome(
                    device,
                    other,
                    common.toBuilder()
                            .setShedWh(other.shedWh())
                            .setScaledShedWh(scaleShed.applyAsLong(other.shedWh()))
                            .setHasTreatedDeviceRow(other.treated())
                            .setEarnsCredits(device.earnsCredits() || !other.treated())
                            .setHasJoined(other.treated() && !other.homeId().equals(device.homeId())));
        }
    }

    /** As {@link #addDeviceRow}. The row also makes its homes take part, since it can be newer than the device rows. */
    public void addPremisesRow(ResultRow row, String program, boolean isMeasured) {
        addPremisesRow(row, program, isMeasured, /* hasCurrentDeviceRows= */ false);
    }

    /** @param hasCurrentDeviceRows whether the region's device rows cover every occurrence of {@code row}, and so decide the credits */
    public void addPremisesRow(ResultRow row, String program, boolean isMeasured, boolean hasCurrentDeviceRows) {
        MeasuredRow common =
                MeasuredRow.newBuilder().setEarnsCredits(!hasCurrentDeviceRows).build();
        Participant home = row.participant();
        addParticipant(
                home, program, common.toBuilder().setHasTreatedDeviceRow(home.treated() && home.otherHomes() != null));
        home.resolveOtherHomes()
                .forEach(
                        other -> addOtherHome(home, other, common.toBuilder().setHasTreatedDeviceRow(other.treated())));
        if (home.treated()) {
            output.accept(MeasuredRow.newBuilder()
                    .setHomeId(HomeMeasurements.resolveHomeId(home.homeId(), home.deviceId()))
                    .setIsPremises(true)
                    .setIsShared(home.hasSharedMeter())
                    .setIsMeasured(isMeasured)
                    .setHasMissingReadings(row.flags().contains(ResultFlag.MISSING_READINGS))
                    .setShedWh(row.shedWh()));
        }
    }

    /** Lets {@link HomeMeasurements} match the intervals of a home's rows. Call it for each added row of either source. */
    public void addMissedRelease(ResultRow row, String program, VerificationParameters parameters) {
        MissedRelease missed = row.missedRelease();
        Participant participant = row.participant();
        if (missed == null || !participant.treated()) {
            return;
        }
        MeasuredRow.Builder part = MeasuredRow.newBuilder()
                .setHomeId(HomeMeasurements.resolveHomeId(participant.homeId(), participant.deviceId()));
        if (parameters.resolveSource() == MeterSource.PREMISES) {
            missed.unsettledIntervals().stream()
                    .flatMapToInt(range -> IntStream.range(range.start(), range.end()))
                    .forEach(offset -> part.addUnsettledStartSeconds(
                            parameters.computeIntervalStart(offset).getEpochSecond()));
            output.accept(part.setIsPremises(true));
        } else if (row.computeOwnShedWh() == row.shedWh()) {
            // Otherwise the device has changed its home or program, and these intervals can be the later one's.
            missed.intervalSheds()
                    .forEach(shed -> part.addMissedReleaseShedWh(shed.shedWh())
                            .addMissedReleaseStartSeconds(parameters
                                    .computeIntervalStart(shed.offset())
                                    .getEpochSecond()));
            addProgramRow(program, part);
        }
    }

    private void addParticipant(Participant participant, String program, MeasuredRow.Builder row) {
        addProgramRow(
                program,
                row.setHomeId(HomeMeasurements.resolveHomeId(participant.homeId(), participant.deviceId()))
                        .setIsTreated(participant.treated()));
    }

    private void addOtherHome(Participant participant, OtherHome other, MeasuredRow.Builder row) {
        addProgramRow(
                other.program(),
                row.setHomeId(HomeMeasurements.resolveHomeId(other.homeId(), participant.deviceId()))
                        .setIsTreated(other.treated()));
    }

    private void addProgramRow(String program, MeasuredRow.Builder row) {
        output.accept(row.setProgram(program).setIsMeasured(row.getIsMeasured() && row.getIsTreated()));
    }
}
