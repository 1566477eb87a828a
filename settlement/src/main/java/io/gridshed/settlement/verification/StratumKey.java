package io.gridshed.settlement.verification;

import java.io.Serializable;

/** A stratum of the event, split by whether its devices have enough history for a profile. */
public record StratumKey(int stratum, boolean hasProfile) implements Comparable<StratumKey>, Serializable {
    @Override
    public int compareTo(StratumKey other) {
        return stratum != other.stratum
                ? Integer.compare(stratum, other.stratum)
                : Boolean.compare(hasProfile, other.hasProfile);
    }
}
