package io.gridshed.cell.readings;

import io.gridshed.proto.readings.ReadingsSnapshot;
import io.gridshed.server.node.SettingMismatchException;

/** The part of the readings log's state that fixes the site's {@code reading_interval_s}. Only the apply thread changes it. */
final class LoggedInterval {
    private static final String SETTING = "reading_interval_s";

    /** An earlier release stopped at the first entry of another interval, so only those in flight can have followed it. */
    private static final int MAX_OFF_GRID_ENTRY_COUNT = 64;

    private final int configuredSeconds;
    private volatile boolean isLogged;
    private int offGridEntryCount;

    LoggedInterval(int configuredSeconds) {
        this.configuredSeconds = configuredSeconds;
    }

    /** @throws SettingMismatchException if the values differ */
    static void checkInterval(int configuredSeconds, int loggedSeconds) {
        if (configuredSeconds != loggedSeconds) {
            throw new SettingMismatchException(SETTING, configuredSeconds, loggedSeconds);
        }
    }

    /** Returns whether the log has confirmed this node's setting. */
    boolean isLogged() {
        return isLogged;
    }

    /** The first entry decides. A node that differs stops, and the others ignore its entry. */
    void applyInterval(int intervalSeconds) {
        if (!isLogged) {
            checkInterval(configuredSeconds, intervalSeconds);
            isLogged = true;
        }
    }

    /** Before the interval is logged, a history of another one shows that this node's setting is wrong. */
    void recordOffGridEntry(int intervalSeconds) {
        if (!isLogged && ++offGridEntryCount > MAX_OFF_GRID_ENTRY_COUNT) {
            checkInterval(configuredSeconds, intervalSeconds);
        }
    }

    void restoreState(ReadingsSnapshot state) {
        checkInterval(configuredSeconds, state.getIntervalSeconds());
        isLogged = state.getIsIntervalLogged();
    }
}
