package io.gridshed.gateway.link;

import io.gridshed.gateway.link.proto.LinkStatus;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.StatusView;

/** A status from a connector, as the shards read it. */
record LinkStatusView(LinkStatus status) implements StatusView {
    @Override
    public long getAppliedEpoch() {
        return status.getEpoch();
    }

    @Override
    public long getAppliedIndex() {
        return Math.max(0, status.getIndex());
    }

    @Override
    public boolean isCurtailing() {
        return status.getIsCurtailing();
    }

    @Override
    public boolean isOptOutKnown() {
        return status.hasIsOptedOut();
    }

    @Override
    public boolean isOptedOut() {
        return status.getIsOptedOut();
    }

    @Override
    public int optOutCounter() {
        return status.getOptOutCounter();
    }

    @Override
    public int powerWatts() {
        return status.hasPowerW() ? status.getPowerW() : DeviceStatus.UNKNOWN_POWER;
    }

    @Override
    public int powerAgeMillis() {
        return Math.clamp(Integer.toUnsignedLong(status.getPowerAgeMs()), 0, Integer.MAX_VALUE);
    }

    @Override
    public boolean isReachable() {
        return !status.getIsUnreachable();
    }
}
