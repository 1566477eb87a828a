/** The device agent: a state machine without I/O, threads or clocks. Start at {@link io.gridshed.agent.DeviceAgent}. */
@NullMarked
package io.gridshed.agent;

import org.jspecify.annotations.NullMarked;
