package io.gridshed.settlement.verification;

import io.gridshed.proto.results.StratumKeyMessage;

/** A stratum of the event, split by whether its devices have enough history for a profile. */
public record StratumKey(int stratum, boolean hasProfile) implements Comparable<StratumKey> {
    @Override
    public int compareTo(StratumKey other) {
        return stratum != other.stratum
                ? Integer.compare(stratum, other.stratum)
                : Boolean.compare(hasProfile, other.hasProfile);
    }

    StratumKeyMessage toProto() {
        return StratumKeyMessage.newBuilder()
                .setStratum(stratum)
                .setHasProfile(hasProfile)
                .build();
    }

    static StratumKey fromProto(StratumKeyMessage message) {
        return new StratumKey(message.getStratum(), message.getHasProfile());
    }
}
