/**
 * The MQTT binding of the device protocol: topics, JSON payloads and credentials, without I/O or MQTT framing.
 *
 * <ul>
 *   <li>A device connects over TLS to one node, which is its primary. The user name is its identifier and the password
 *       is its key in hexadecimal. The client identifier is free. A connection may use only the topics of its device.
 *   <li>It subscribes to {@code devices/ID/down/#}, and publishes to {@code devices/ID/up/sync}, {@code confirm} and
 *       {@code readings}. The conversation is that of {@link io.gridshed.protocol.session}, without the handshake.
 *   <li>A node sends everything for a device to its newest <em>subscribed</em> connection, and a new subscription
 *       closes the connection that held the previous one. A connection that only publishes replaces none, so that
 *       {@code mosquitto_pub} works beside {@code mosquitto_sub}.
 *   <li>No message is retained or queued, and no MQTT session outlives its connection. A PUBACK means nothing: only
 *       the reply on {@code down/readings} says that readings are stored. A node reports a malformed payload on {@code
 *       down/error}.
 * </ul>
 */
@NullMarked
package io.gridshed.protocol.mqtt;

import org.jspecify.annotations.NullMarked;
