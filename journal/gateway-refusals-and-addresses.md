# Gateway: when to refuse a device, and from which address to answer

The options were compared by reasoning; only the chosen ones were built.

## Refusals need a barrier too

Sync replies waited for a read barrier, but a login was checked against whatever the registry held. A restarted node without
a quorum answered a valid key with "bad password", after which MQTT clients stop retrying.

| Option | Result |
|---|---|
| Open the ports after the catch-up | Handshakes could no longer overlap the election after a power loss. A node that lags later still refuses a new device. |
| "Unavailable" until the first barrier | The second fault remains. |
| **Refuse only after a barrier that started after the request** | Chosen. A valid key on a caught-up node waits for nothing. Wrong keys share the syncs' barriers, at most one per 150 ms. |

The opposite error was there too: a node that replays its log accepts a key that a later entry revokes. So uploads, opt-outs and
MQTT logins need one barrier since the start. A first version left that barrier to the first sync, which would have deferred
for ever the uploads of a client that never syncs; the shards now request it themselves. The HTTP routes already had such a guard.

## A status under a revoked key

A node that had missed a revocation recorded that key's power and confirmations, and its digests passed them to the other nodes. The invariant now: a status is recorded only if its key was
valid after a barrier whose send window ended at most 2 s before its arrival.

| Option | Result |
|---|---|
| A new barrier for every status | Adds up to 150 ms to each confirmation, and a copy of each status |
| Drop statuses without a recent barrier | After an outage of the majority, the first rounds would find no device online. Under slow barriers, lost confirmations would cause more pushes |
| Filter digests by revocation, and erase observations at one | Observations only advance, and a snapshot lists no revocations |
| **Defer them** | Chosen. A shard keeps each device's newest status, and records it with its own time after the next barrier. A serving node defers nothing |

The MQTT login without a majority stays: no node can tell a valid key from one whose revocation it has missed, and refusals would delay a cancel after the outage. `LoginTest` had a test for each, which
contradicted each other. The second now requires what such a connection gets: no state, no observation, and a close after the catch-up.

## Copies of a request

No source address is authenticated. Whoever delivered a copy first took the reply, and also the pushes if the device's own address is new. We wanted to treat the first replay's address as a
second destination, which would pass the open test, but two copies defeat that. A sound fix needs the device to repeat a cookie for its address inside a protected request, which changes the firmware.

The effect was that of blocking the link, except for releases: a device without replies sends hellos, and each copy of one gets a [release token](release-token.md).

A node now answers each replay of a sync in the replay window, unless it comes from the address that already has the pushes. Every reply has a Partial IV of its own, and waits for a barrier like the first.
A replay records no status, takes nothing from the device's rate limit, gets no upload credit or node list, and postpones no push. We expected the reply to fit into a sync's 62 bytes, but a curtailment with an event identifier of 64 characters has 124.

| Against amplification | Result |
|---|---|
| Send only a reply that fits | Not built: a curtailment does not fit |
| A balance of bytes per device or shard | Not built: the copies spend it before the original arrives |
| A balance per address | Not built: forged addresses fill any table |
| **Send a longer reply with probability 0.9 x request / reply** | Chosen. It has no state to exhaust. 5,000 replays of 310,000 bytes got 289,538 bytes, in 2,336 replies |

With every request overtaken twice, in 100 simulated events, a curtailment arrived after 6.8 s at the median, 13.8 s at p90 and 26.8 s at worst, and a release after 5.8, 11.3 and 14.5 s. Before, no curtailment arrived in the test's 60 s.

Three limits stay. The pushes go to the copy. A shard holds at most 512 replays for their barrier, so that they cannot displace other devices' syncs; a flood of more blocks the device again.
A replayed upload gets no reply, so the device's backlog waits for the copies to end.
A push could prove an address without new firmware, since its confirmation names the push from whichever address it comes. A third party that relays that one push would pass too, so it was not built.

## The source address of a datagram

With `bind_host: 0.0.0.0`, a hello to 127.0.0.2 was answered from 127.0.0.1. A home router drops that.

| Option | Result |
|---|---|
| `IP_PKTINFO` | The usual solution, but neither Netty's transports nor the JDK expose it. |
| Bind only `public_host` | Fails behind NAT, and where the host's own name resolves to 127.0.1.1. |
| **Sockets per local address, beside the wildcard** | Chosen. A session stores the address's index in one more byte. An address that the host gains after the start is still answered from the wildcard. |

## Two units with one key

Comparing `uptime_ms` between syncs would tell two units from a reboot, but needs 8 bytes per device and misses units that
booted together. A counter of replaced sessions needs no state. Its limit: reboots count too, so one pair is visible on a
test bench or a quiet node, and not in the rate of a large fleet without the debug log.
