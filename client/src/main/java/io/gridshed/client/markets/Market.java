package io.gridshed.client.markets;

import com.google.common.collect.ImmutableList;
import io.gridshed.registry.format.EnumNames;
import io.gridshed.settlement.verification.BaselineMethod;

/** A wholesale market, with the rules by which it measures a resource. */
public enum Market {
    PJM(3600, BaselineMethod.PJM_4_OF_5),
    CAISO(300, BaselineMethod.CAISO_10_IN_10, BaselineMethod.CAISO_5_IN_10),
    ERCOT(900, BaselineMethod.ERCOT_8_OF_10);

    private final int intervalSeconds;
    private final ImmutableList<BaselineMethod> methods;

    Market(int intervalSeconds, BaselineMethod... methods) {
        this.intervalSeconds = intervalSeconds;
        this.methods = ImmutableList.copyOf(methods);
    }

    public int getIntervalSeconds() {
        return intervalSeconds;
    }

    /** Returns the market's baselines. The first is the default. */
    public ImmutableList<BaselineMethod> getMethods() {
        return methods;
    }

    /** Returns whether an interval's negative reduction counts as zero. */
    public boolean floorsIntervals() {
        return this == CAISO;
    }

    /** Returns whether a home's net export in an interval counts as zero load. */
    public boolean floorsExports() {
        return this == CAISO;
    }

    @Override
    public String toString() {
        return EnumNames.formatConstant(this);
    }
}
