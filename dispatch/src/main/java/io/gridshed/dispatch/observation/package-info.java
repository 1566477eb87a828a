/** Soft state that gateways learn from devices: presence, confirmations and measured power. */
@NullMarked
package io.gridshed.dispatch.observation;

import org.jspecify.annotations.NullMarked;
