/** Compares Gridshed with MQTT brokers on commands, reconnects and memory. */
@NullMarked
package io.gridshed.cli.broker;

import org.jspecify.annotations.NullMarked;
