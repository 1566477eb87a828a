package io.gridshed.api.auth;

import io.gridshed.core.format.EnumNames;

/** What a token may do. Each role includes the ones before it. */
public enum Role {
    /** Reads events, devices, results and metrics. */
    VIEWER,
    /** Also creates, amends and cancels events, and adds exemptions and opt-outs. */
    DISPATCHER,
    /** Also changes the registry, removes exemptions, exports device keys and manages tokens. */
    ADMINISTRATOR;

    public boolean includesRole(Role other) {
        return compareTo(other) >= 0;
    }

    /** Returns the name that JSON and the CLI use. */
    @Override
    public String toString() {
        return EnumNames.formatConstant(this);
    }
}
