/** Measures an MQTT broker on the work that Gridshed's MQTT transport does, for comparison. */
@NullMarked
package io.gridshed.cli.broker;

import org.jspecify.annotations.NullMarked;
