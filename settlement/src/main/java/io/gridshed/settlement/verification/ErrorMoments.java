package io.gridshed.settlement.verification;

import io.gridshed.proto.results.ErrorMomentsMessage;

/** Sums of powers of the errors of control units, which are independent. Not thread-safe. */
public final class ErrorMoments {
    private long unitCount;
    private double controlVariance;
    private double controlThirdMoment;
    private double treatedVariance;

    void addUnit(ControlError error) {
        unitCount++;
        controlVariance += error.controlErrorWh() * error.controlErrorWh();
        controlThirdMoment += error.controlErrorWh() * error.controlErrorWh() * error.controlErrorWh();
        treatedVariance += error.treatedErrorWh() * error.treatedErrorWh();
    }

    void addMoments(ErrorMoments other) {
        unitCount += other.unitCount;
        controlVariance += other.controlVariance;
        controlThirdMoment += other.controlThirdMoment;
        treatedVariance += other.treatedVariance;
    }

    public long getUnitCount() {
        return unitCount;
    }

    /** Returns the part of the variance that comes from the draw of the controls. */
    public double getControlVariance() {
        return controlVariance;
    }

    /** Returns the third moment of that error, in cubic watt-hours. */
    public double getControlThirdMoment() {
        return controlThirdMoment;
    }

    /** Returns the variance in square watt-hours. */
    public double computeVariance() {
        return controlVariance + treatedVariance;
    }

    ErrorMomentsMessage toProto() {
        return ErrorMomentsMessage.newBuilder()
                .setUnitCount(unitCount)
                .setControlVariance(controlVariance)
                .setControlThirdMoment(controlThirdMoment)
                .setTreatedVariance(treatedVariance)
                .build();
    }

    static ErrorMoments fromProto(ErrorMomentsMessage message) {
        var decoded = new ErrorMoments();
        decoded.unitCount = message.getUnitCount();
        decoded.controlVariance = message.getControlVariance();
        decoded.controlThirdMoment = message.getControlThirdMoment();
        decoded.treatedVariance = message.getTreatedVariance();
        return decoded;
    }
}
