package io.gridshed.simulator.fleet.runtime;

import io.gridshed.protocol.message.DesiredState;
import io.gridshed.simulator.history.LoggedCommand;

/** A desired state together with its columns in the device log. */
record LoggedState(DesiredState state, LoggedCommand command) {}
