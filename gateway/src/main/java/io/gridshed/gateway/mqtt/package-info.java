/** MQTT 5 and 3.1.1 over TLS on the gateway core. There is no broker: the gateway writes to each connection itself. */
@NullMarked
package io.gridshed.gateway.mqtt;

import org.jspecify.annotations.NullMarked;
