package io.gridshed.settlement.results;

import io.gridshed.registry.format.EnumNames;

/** The position of a version in the result life cycle. */
public enum ResultStage {
    /** Devices may still hold buffered readings. */
    PROVISIONAL,
    /** The first version after the devices' buffer period. */
    FINAL,
    /** A change after the final version. */
    RESTATEMENT;

    /** Returns the name that files and the API use. */
    @Override
    public String toString() {
        return EnumNames.formatConstant(this);
    }
}
