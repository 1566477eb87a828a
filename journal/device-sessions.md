# Sessions, keepalives and metering in the agent

## Problem

A home router passes a push only from a node that the device contacted recently, and a node that loses power says nothing.
Keepalives are also nearly all of the idle load.

The figures come from the production agent and endpoints in virtual time, with the harness of the agent's tests: three nodes,
5% loss and a uniform delay of 20 to 100 ms each way. They say nothing about CPU, and the nodes are not the real gateway.

## One session or two

The primary dies at the moment of the command. Surviving nodes push after 300 ms and then every 500 ms. Time until a node has
the confirmation, 2,000 seeds each:

| Sessions | Idle device: p50, p95, p99 | Device whose link has just returned |
|---|---|---|
| 1 | 18.3 s, 29.4 s, 30.6 s | 5.5 s, 7.2 s, 9.6 s |
| 2 (chosen) | 0.43 s, 0.93 s, 0.99 s | 1.2 s, 1.6 s, 2.4 s |

Two sessions double the keepalives. To cheapen that, a standby's keepalive is answered without a barrier or a state.

Failure has two thresholds. After two timeouts the standby becomes the primary, which costs one sync if it was only loss. Only
after four is a session given up: with one exchange in ten lost, three would drop 400 healthy sessions a second in a fleet of
5M, and four drop 40 (computed). Every five minutes a device takes one step back toward its rendezvous order, moving only its
standby to an untested node.

## Fixed or adaptive keepalive

A device cannot observe its router's timeout, so its standby asks for a push after a longer silence while the primary stays
safe. Routers with timeouts spread evenly over 30 to 180 s, 300 devices, one hour after 30 minutes of learning:

| `maxKeepaliveMillis` | Syncs per device and hour | Reached by pushes within 2 s |
|---|---|---|
| 25,000 (fixed; the default) | 307 | 300 of 300 |
| 50,000 | 180 | 300 of 300 |
| 100,000 | 133 | 300 of 300 |

[idle-traffic.md](idle-traffic.md) replaced this probe, and [device-retries.md](device-retries.md) the thresholds above.
Adapting cuts idle traffic by 57%. It was off, because [on real processes](runtime-trade-offs.md#fixed-or-adaptive-keepalive)
it saved no measurable CPU beside heartbeats.

[burst-on-one-machine.md](burst-on-one-machine.md) has the later choice of heartbeats.

## Metering without a timer

A timer at each interval boundary would wake a whole simulated fleet, and then upload a whole real one, in the same instant.
The agent closes past intervals whenever it next runs, and uploads after a sync reply, so readings are as evenly spread as
keepalives. A partly observed interval yields no reading, since it would look like shed load.

## Mistakes

- Each grant of upload credit replaced the previous one, delay included. A test with a 5 s delay took 8.9 s, because a
  keepalive restarted the wait; with a delay above 25 s the upload would never have begun. A positive grant no longer postpones.
- After three lost uploads the agent waited for its next keepalive. In a run on real processes one of 392 reconnecting devices
  drained after 34 s and all others within 8 s. A backlog now asks for new credit at once.
- An opted-out device first was to store a curtailment and merely not obey it. It ignores it instead, so that a confirmation
  never claims a state that the home refuses.
