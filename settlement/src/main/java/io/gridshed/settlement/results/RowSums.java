package io.gridshed.settlement.results;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.proto.results.RowSumsMessage;
import io.gridshed.settlement.verification.RampShed;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import java.util.Objects;
import java.util.stream.Stream;

/** The figures of a version that follow from its rows alone. All but the control count are of treated devices. */
public final class RowSums {
    final Multiset<ResultFlag> flags = EnumMultiset.create(ResultFlag.class);
    long controlCount;
    long controlMissingIntervalCount;
    long estimatedShedWh;
    long handoverSeconds;
    RampShed ramps = RampShed.NONE;

    private long treatedCount;
    private long shedWh;
    private long reboundWh;
    private long grossDischargeWh;
    private long missingIntervalCount;

    public void addRow(ResultRow row) {
        if (!row.participant().treated()) {
            controlCount++;
            controlMissingIntervalCount += row.missingIntervalCount();
            return;
        }
        treatedCount++;
        shedWh += row.shedWh();
        reboundWh += row.reboundWh();
        grossDischargeWh += row.grossDischargeWh();
        missingIntervalCount += row.missingIntervalCount();
        estimatedShedWh += row.flags().contains(ResultFlag.ESTIMATED_FROM_RUNTIME) ? row.shedWh() : 0;
        handoverSeconds += Objects.requireNonNullElse(row.participant().handoverSeconds(), 0);
        ramps = ramps.addShed(Objects.requireNonNullElse(row.ramps(), RampShed.NONE));
        flags.addAll(row.flags());
    }

    void addSums(RowSums other) {
        treatedCount += other.treatedCount;
        controlCount += other.controlCount;
        controlMissingIntervalCount += other.controlMissingIntervalCount;
        shedWh += other.shedWh;
        reboundWh += other.reboundWh;
        grossDischargeWh += other.grossDischargeWh;
        missingIntervalCount += other.missingIntervalCount;
        estimatedShedWh += other.estimatedShedWh;
        handoverSeconds += other.handoverSeconds;
        ramps = ramps.addShed(other.ramps);
        flags.addAll(other.flags);
    }

    public long getTreatedCount() {
        return treatedCount;
    }

    public long getShedWh() {
        return shedWh;
    }

    public long getReboundWh() {
        return reboundWh;
    }

    public long getGrossDischargeWh() {
        return grossDischargeWh;
    }

    public long getMissingIntervalCount() {
        return missingIntervalCount;
    }

    RowSumsMessage toProto() {
        return RowSumsMessage.newBuilder()
                .addAllFlagCounts(
                        Stream.of(ResultFlag.values()).map(flags::count).toList())
                .setRampInShedWh(ramps.rampInShedWh())
                .setRampOutShedWh(ramps.rampOutShedWh())
                .setControlCount(controlCount)
                .setControlMissingIntervalCount(controlMissingIntervalCount)
                .setEstimatedShedWh(estimatedShedWh)
                .setHandoverSeconds(handoverSeconds)
                .setTreatedCount(treatedCount)
                .setShedWh(shedWh)
                .setReboundWh(reboundWh)
                .setGrossDischargeWh(grossDischargeWh)
                .setMissingIntervalCount(missingIntervalCount)
                .build();
    }

    static RowSums fromProto(RowSumsMessage message) {
        var decoded = new RowSums();
        for (ResultFlag flag : ResultFlag.values()) {
            decoded.flags.add(flag, message.getFlagCounts(flag.ordinal()));
        }
        decoded.ramps = new RampShed(message.getRampInShedWh(), message.getRampOutShedWh());
        decoded.controlCount = message.getControlCount();
        decoded.controlMissingIntervalCount = message.getControlMissingIntervalCount();
        decoded.estimatedShedWh = message.getEstimatedShedWh();
        decoded.handoverSeconds = message.getHandoverSeconds();
        decoded.treatedCount = message.getTreatedCount();
        decoded.shedWh = message.getShedWh();
        decoded.reboundWh = message.getReboundWh();
        decoded.grossDischargeWh = message.getGrossDischargeWh();
        decoded.missingIntervalCount = message.getMissingIntervalCount();
        return decoded;
    }
}
