# Device wire protocol and session handshake

## Problem

Five million devices with two sessions and a 25 s keepalive make 400,000 exchanges a second. A confirmed command may cost a
server about 20 µs, system calls included, and a node has 300 bytes per device for everything. No restart and no second node
may repeat an AEAD nonce, and a stock CoAP library must be able to play the device.

All figures were taken on a shared 32-core EPYC virtual machine with a load of 20 or more, as thread CPU time.

## Cipher

The JDK has no CCM. A 36-byte plaintext with 26 bytes of associated data and a new key for each message, three passes:

| Option | ns per message | Allocation |
|---|---|---|
| BouncyCastle `CCMBlockCipher` | 2,210, 2,475, 3,300 | 2,112 B |
| CCM on the JDK's AES/ECB (chosen) | 434, 600, 805 | 536 B |
| of which `Cipher.init` | 241, 384, 420 | 536 B |
| of which CCM itself | 190, 288, 317 | 0 |

The goal was no allocation, and it was missed: more than half of the time, and all of the cipher's allocation, is the JDK's
key schedule, which no public API reuses. Two ways around it were rejected without being built. A cached `Cipher` per session
holds at least those 536 bytes, twice. A table-based AES in Java has key-dependent memory accesses. If the allocation ever
matters, the next thing to try is AES-NI through the foreign function API.

Whole steps over 1M sessions in random order (`SessionBenchmark`, two passes) cost the node 0.9 to 1.5 µs for a push, 1.5 µs for
its confirmation and 4.3 to 4.6 µs to open a session. So a confirmed command spends 2.4 to 3 µs of its 20 in this module. The
target of 1 µs per message holds for the cipher, but not for a whole step.

## Handshake

| Option | Verdict |
|---|---|
| One static OSCORE context per device | Needs sequence numbers that are durable and partitioned between nodes. A rolled-back disk repeats nonces. |
| RFC 8613 appendix B.2 | Several protected round trips that depend on each library's own implementation of that appendix. Not tried. |
| A plain nonce exchange, then an ordinary context (chosen) | Californium 3.14 performed handshake, sync, push and both uploads with its public constructor at the first attempt. |

The first sketch took the server nonce from a process-wide counter, which unauthenticated hellos could run up, and which
needed 8 bytes per device. It is now the device's last accepted nonce plus one: 3 bytes, advanced only by an authentic
request. Repeated hellos get the same challenge, which is harmless, since the device's nonce makes the keys new for the
device and the node accepts each server nonce once.

A request is verified before its replay check. In the other order, a device whose challenge was used by an earlier, delayed
attempt of its own would look like a replay, get no answer, and time out instead of repeating the handshake.

## Retransmission is a new request

A reply must show the state as of a barrier after the request, so no response can be cached, and CoAP's confirmable
retransmission has nothing to repeat. Each attempt is therefore a new request. That gives unambiguous round-trip samples, a
tight clock bound, and lets a node drop duplicates with one bit. The token holds the device index and the Partial IV, so a node
matches a confirmation without a table of outstanding pushes.

One flaw was found while writing the agent. The token also tells the device which kind of reply to parse, and OSCORE does not
authenticate tokens. A changed bit could have made a sync reply parse as an acknowledgement of readings. Upload replies now
start with a kind byte that no sync reply has.

## The backlog port has no state

Sharing the session table with backlog threads would have put a lock on the command path. A backlog request instead carries
its ID Context, and the node derives a second context under another salt. That costs about one session opening per
datagram: 900,000 devices with two datagrams each make about 8 CPU-seconds (computed, not measured). Replays are accepted
there, because the store deduplicates; replies take their Partial IV from a process-wide counter.

## Readings do not ride in the sync

It would save up to 83,000 requests a second at 60 s intervals. But the acknowledgement waits for a commit of the readings log
and a sync must not, so the reply would still be a separate datagram: one datagram in four saved, for a second path through the
gateway. Not built.

## MQTT payloads are JSON

The binary payloads would be a sixth of the size (24 bytes against about 250 for a command), but cannot be typed into
`mosquitto_pub`, and TLS and TCP dominate that transport's cost. Only a subscription replaces an older connection; otherwise
each `mosquitto_pub` would disconnect the `mosquitto_sub` beside it.
