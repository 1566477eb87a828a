package io.gridshed.simulator.fleet.runtime;

import io.gridshed.simulator.history.DeviceIds;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.PartitionWriter;
import io.gridshed.simulator.history.ReconnectRow;
import org.jspecify.annotations.Nullable;

/** Times one device from the return of its link until it holds its state and its buffer is acknowledged. */
final class LinkReturn {
    private final PartitionWriter rows;
    private final int deviceNumber;
    private final long stepMicros;
    private final long linkUpMicros;
    private final int readingCount;
    private long firstContactMicros;
    private long currentStateMicros;
    private long drainedMicros;
    private int acknowledgedCount;

    /** @param stepMicros 0 after a random outage */
    LinkReturn(PartitionWriter rows, int deviceNumber, long stepMicros, long linkUpMicros, int readingCount) {
        this.rows = rows;
        this.deviceNumber = deviceNumber;
        this.stepMicros = stepMicros;
        this.linkUpMicros = linkUpMicros;
        this.readingCount = readingCount;
        drainedMicros = readingCount == 0 ? linkUpMicros : 0;
    }

    void recordContact(long nowMicros) {
        if (firstContactMicros == 0) {
            firstContactMicros = nowMicros;
        }
    }

    /** Returns this instance, or null once it has written its complete row. */
    @Nullable
    LinkReturn recordProgress(boolean hasCompletedSync, int newlyAcknowledgedCount, long nowMicros) {
        if (hasCompletedSync && currentStateMicros == 0) {
            currentStateMicros = nowMicros;
            recordContact(nowMicros);
        }
        acknowledgedCount += newlyAcknowledgedCount;
        if (acknowledgedCount >= readingCount && drainedMicros == 0) {
            drainedMicros = nowMicros;
        }
        if (currentStateMicros == 0 || drainedMicros == 0) {
            return this;
        }
        writeRow(this);
        return null;
    }

    /** Writes the row of {@code open}, complete or not. */
    static void writeRow(@Nullable LinkReturn open) {
        if (open != null) {
            open.rows.addReconnect(
                    open.stepMicros == 0 ? HistoryTables.OUTAGE_RETURNS : HistoryTables.RECONNECTS,
                    new ReconnectRow(
                            DeviceIds.formatId(open.deviceNumber),
                            open.stepMicros,
                            open.linkUpMicros,
                            open.currentStateMicros,
                            open.readingCount,
                            open.drainedMicros,
                            open.firstContactMicros));
        }
    }
}
