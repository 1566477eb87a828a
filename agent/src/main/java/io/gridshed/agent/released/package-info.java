/** Test code: the agent of release 0.3.0, which simulated fleets run as installed firmware. Never change what it does. */
@NullMarked
package io.gridshed.agent.released;

import org.jspecify.annotations.NullMarked;
