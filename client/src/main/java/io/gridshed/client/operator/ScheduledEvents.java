package io.gridshed.client.operator;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import io.gridshed.files.format.InvalidInputException;

/** What a rebuild does with the region's share of the events that its restore has not cancelled. */
public enum ScheduledEvents {
    KEEP,
    CANCEL;

    public static ScheduledEvents parseName(String name) {
        return Enums.getIfPresent(ScheduledEvents.class, Ascii.toUpperCase(name))
                .toJavaUtil()
                .orElseThrow(() -> new InvalidInputException("scheduled_events=" + name + " must be keep or cancel"));
    }
}
