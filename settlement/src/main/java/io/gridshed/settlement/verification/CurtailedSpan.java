package io.gridshed.settlement.verification;

import io.gridshed.registry.format.EnumNames;

/** A time in which one event may have curtailed a device, in seconds from the window's start. A device's spans do not overlap. */
public record CurtailedSpan(int startSeconds, int endSeconds, Source source) {
    /** The event that curtailed the device, as seen from the result's event. */
    public enum Source {
        OWN,
        CONCURRENT,
        /** It had finished before the survey, so its rebound is part of the baseline. */
        FINISHED;

        private final String externalName = EnumNames.formatConstant(this);

        @Override
        public String toString() {
            return externalName;
        }
    }
}
