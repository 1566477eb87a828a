/**
 * The CoAP and OSCORE binding of the device protocol, without I/O. Nodes use {@link
 * io.gridshed.protocol.session.NodeEndpoint} and {@link io.gridshed.protocol.session.BacklogEndpoint}; devices use {@link
 * io.gridshed.protocol.session.DeviceEndpoint}.
 *
 * <h2>The conversation</h2>
 *
 * <ol>
 *   <li><b>Handshake.</b> The device sends an unprotected {@code POST /hello} with its identifier. The node changes no
 *       state and answers with a challenge: the device's index, a server nonce one above the device's last, and a tag
 *       under a per-process key. The device adds a nonce of its own; together they are the OSCORE ID Context, which
 *       it sends with its requests until one is answered. The first request that verifies installs the session. A
 *       request without a usable session gets an unprotected 4.01, on which the device repeats the handshake at once.
 *   <li><b>Sync.</b> {@code POST /sync} is the keepalive. The primary node answers after a read barrier with {@code
 *       Current}, or with {@code Redirect} or {@code Unavailable}. A standby may answer {@code KeepaliveAck} at once. A
 *       device whose primary is silent or unavailable promotes its standby with a primary sync. A device that applies a
 *       new state from a sync reply confirms it with another sync, except for a renewal.
 *   <li><b>Push.</b> The node sends {@code PUT /desired}, and the protected response is the confirmation.
 *   <li><b>Readings.</b> {@code POST /readings} carries one chunk and is answered after the commit. A device has one
 *       upload outstanding, to its primary: a few current readings on the device port, or a backlog on the backlog
 *       port, against the credit in the last sync reply or upload reply.
 * </ol>
 *
 * <p>Messages are non-confirmable, and neither side repeats bytes: a retransmission is a new request with a new Partial
 * IV and current content. Hence no response is cached, and a duplicate datagram is dropped without an answer.
 */
@NullMarked
package io.gridshed.protocol.session;

import org.jspecify.annotations.NullMarked;
