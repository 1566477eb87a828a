package io.gridshed.migration;

import com.google.protobuf.Message;
import io.gridshed.replication.StateMachine;
import java.util.List;

/** Applies the entries, and reads and writes the snapshots, of earlier releases. */
interface ReleasedStateMachine extends StateMachine {
    /**
     * Returns the state as the messages of a present snapshot, and changes nothing.
     *
     * @param skipsVersion5 false if release 44df8a5a has converted this state, which must then give the same messages as it did there
     * @throws IllegalStateException with the name of the step that failed
     */
    List<? extends Message> convertState(boolean skipsVersion5);
}
