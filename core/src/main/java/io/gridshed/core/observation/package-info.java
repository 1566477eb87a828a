/** Soft state that gateways learn from devices: presence, confirmations and measured power. */
@NullMarked
package io.gridshed.core.observation;

import org.jspecify.annotations.NullMarked;
