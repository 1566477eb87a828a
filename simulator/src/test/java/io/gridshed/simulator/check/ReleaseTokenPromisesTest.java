package io.gridshed.simulator.check;

import static io.gridshed.simulator.history.DeviceLogKind.TRANSMITTED;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.simulator.history.LoggedCommand;
import org.junit.jupiter.api.Test;

class ReleaseTokenPromisesTest {
    private static final SequenceNumber SEQUENCE_NUMBER = new SequenceNumber(1, 11);

    private final ByteWriter buffer = new ByteWriter(PayloadWriter.MAX_DESIRED_STATE_LENGTH);
    private final HistoryBuilder history = new HistoryBuilder(100)
            .deliverCommand(20, "n1", LoggedCommand.fromToken(new ReleaseToken(SEQUENCE_NUMBER, 0), buffer));

    @Test
    void acceptsTokenAndItsRelease() {
        history.addRow(21, "n1", TRANSMITTED, createCommand(Action.RELEASE, 2)).assertKeeps(Promise.P2);
    }

    @Test
    void detectsTokenWithOtherReleaseTime() {
        history.addRow(21, "n1", TRANSMITTED, createCommand(new Action.Release(1), 2))
                .assertViolates("other content", Promise.P2);
    }

    @Test
    void detectsReleasesThatDifferOnlyInFieldsThatTheirTokenLacks() {
        history.addRow(21, "n1", TRANSMITTED, createCommand(Action.RELEASE, 2))
                .addRow(22, "n1", TRANSMITTED, createCommand(Action.RELEASE, 3))
                .assertViolates("other content", Promise.P2);
    }

    @Test
    void countsTokenAsDeliveryOfCancelInShortRun() {
        HistoryBuilder.createCurtailedHistory(40)
                .cancelEvent(20, HistoryBuilder.ALL_REGIONS)
                .deliverCommand(25, "n1", LoggedCommand.fromToken(new ReleaseToken(SEQUENCE_NUMBER, 0), buffer))
                .assertKeeps(Promise.P4);
    }

    private LoggedCommand createCommand(Action action, int eventRevision) {
        return LoggedCommand.fromState(
                new DesiredState(SEQUENCE_NUMBER, "E1", eventRevision, action, ComfortLimit.APPLIANCE_DEFAULT, 0, 0),
                buffer);
    }
}
