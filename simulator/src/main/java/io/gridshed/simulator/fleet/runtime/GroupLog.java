package io.gridshed.simulator.fleet.runtime;

import com.google.common.io.Closer;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.simulator.history.AcknowledgedReadingsRow;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.ReconnectRow;
import io.gridshed.simulator.history.TableWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.BiConsumer;

/** The history files of one device group. */
final class GroupLog implements Closeable {
    final TableWriter<DeviceLogRow> deviceLog;
    final TableWriter<AcknowledgedReadingsRow> acknowledgedReadings;
    final TableWriter<ReconnectRow> reconnects;
    final TableWriter<ReconnectRow> outageReturns;
    final LoggedStateCache states = new LoggedStateCache();
    /** When the latest cancel, amend or exemption was sent. */
    long operatorChangeMicros;

    BiConsumer<String, DesiredState> stateListener = (_, _) -> {};

    private final Closer closer = Closer.create();

    GroupLog(HistoryWriter history, int fileNumber) throws IOException {
        deviceLog = closer.register(history.createTable(HistoryTables.DEVICE_LOG, fileNumber));
        acknowledgedReadings = closer.register(history.createTable(HistoryTables.ACKNOWLEDGED_READINGS, fileNumber));
        reconnects = closer.register(history.createTable(HistoryTables.RECONNECTS, fileNumber));
        outageReturns = closer.register(history.createTable(HistoryTables.OUTAGE_RETURNS, fileNumber));
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
