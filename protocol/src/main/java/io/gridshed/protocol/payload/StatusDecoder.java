package io.gridshed.protocol.payload;

import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.StatusView;
import io.gridshed.protocol.wire.ByteReader;

/** Decodes a {@link DeviceStatus} into its own fields, by the rules of {@link PayloadReader}. Reusable, and not thread-safe. */
public final class StatusDecoder implements StatusView {
    private long appliedEpoch;
    private long appliedIndex;
    private int optOutCounter;
    private int powerWatts;
    private int flags;
    private long energyJoules;
    private long uptimeMillis;

    public StatusDecoder readStatus(ByteReader input) {
        appliedEpoch = input.readLong("epoch", Long.MAX_VALUE);
        appliedIndex = input.readLong("index", Long.MAX_VALUE);
        flags = input.readByte();
        optOutCounter = PayloadReader.readInt(input, "optOutCounter");
        energyJoules = input.readSignedLong();
        uptimeMillis = PayloadReader.readTime(input, "uptimeMillis");
        int reportedWatts = input.readSignedInt("powerWatts");
        powerWatts = (flags & PayloadCodes.POWER_UNKNOWN_FLAG) == 0 ? reportedWatts : DeviceStatus.UNKNOWN_POWER;
        return this;
    }

    public DeviceStatus toStatus() {
        return new DeviceStatus(
                new SequenceNumber(appliedEpoch, appliedIndex),
                isCurtailing(),
                isOptedOut(),
                optOutCounter,
                energyJoules,
                uptimeMillis,
                powerWatts);
    }

    @Override
    public long getAppliedEpoch() {
        return appliedEpoch;
    }

    @Override
    public long getAppliedIndex() {
        return appliedIndex;
    }

    @Override
    public int optOutCounter() {
        return optOutCounter;
    }

    @Override
    public int powerWatts() {
        return powerWatts;
    }

    @Override
    public boolean isCurtailing() {
        return (flags & PayloadCodes.CURTAILING_FLAG) != 0;
    }

    @Override
    public boolean isOptedOut() {
        return (flags & PayloadCodes.OPTED_OUT_FLAG) != 0;
    }
}
