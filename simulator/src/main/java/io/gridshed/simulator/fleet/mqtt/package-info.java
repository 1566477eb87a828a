/** Real MQTT connections over TLS for simulated devices. */
@NullMarked
package io.gridshed.simulator.fleet.mqtt;

import org.jspecify.annotations.NullMarked;
