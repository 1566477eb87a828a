/** What a device maker, or the simulator, implements for the agent. */
@NullMarked
package io.gridshed.agent.platform;

import org.jspecify.annotations.NullMarked;
