package io.gridshed.migration;

import com.google.protobuf.Message;
import io.gridshed.replication.StateMachine;
import java.util.List;

/** Applies the entries, and reads and writes the snapshots, of earlier releases. */
interface ReleasedStateMachine extends StateMachine {
    /**
     * Returns the state as the messages of a present snapshot, and changes nothing.
     *
     * @throws IllegalStateException with the name of the step that failed
     */
    List<? extends Message> convertState();
}
