package io.gridshed.simulator.fleet.runtime;

import io.gridshed.simulator.history.ReconnectRow;
import io.gridshed.simulator.history.TableWriter;
import org.jspecify.annotations.Nullable;

/** Times one device from the return of its link until it holds its state and its buffer is acknowledged. */
final class LinkReturn {
    private final TableWriter<ReconnectRow> table;
    private final String deviceId;
    private final long stepMicros;
    private final long linkUpMicros;
    private final int readingCount;
    private long firstContactMicros;
    private long currentStateMicros;
    private long drainedMicros;
    private int acknowledgedCount;

    LinkReturn(TableWriter<ReconnectRow> table, String deviceId, long stepMicros, long linkUpMicros, int readingCount) {
        this.table = table;
        this.deviceId = deviceId;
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
            open.table.addRow(new ReconnectRow(
                    open.deviceId,
                    open.stepMicros,
                    open.linkUpMicros,
                    open.currentStateMicros,
                    open.readingCount,
                    open.drainedMicros,
                    open.firstContactMicros));
        }
    }
}
