# Fewer datagrams from an idle device

**Problem.** Keepalives and uploads are nearly all of a cell's idle work. Each upload had its own reply, which waited for a commit.
The [earlier router probe](device-sessions.md) used the standby's own mapping, so a failed probe left the device without a standby, and it was off.

**Roofline.** The controller needs a report every 25 s: 2.4 datagrams a minute. With router timeouts spread over 30-180 s, a standby that survives
one lost keepalive needs 1.55 more, if its interval stays below the 60 s of `presence_timeout`. That is 3.95 before any reply or repetition.

## Each step

`peak-event`'s fleet and links with 40,000 devices and 60 s readings, on real processes, one run each with 0 violations. Counts include both directions,
lost datagrams and IPv4 and UDP headers. The machine was busy, and fixed costs dominate at this size, so we have no figure for CPU.

| Step | Datagrams per device and minute | MB in 30 days |
|---|---|---|
| Before (the parent of 1d316e71) | 7.80 | 27.6 |
| Readings in keepalives; the standby answers every 200 s instead of 100 s (4650b30a, `max_keepalive_s: 25`) | 5.92 | 23.0 |
| And probes for 55, 45 and 35 s | 5.21 | 20.4 |
| And steps of 5 s, an idle standby answers every 400 s, no upload after a lost reply (9d686b9c) | 5.00 | 19.8 |

We had computed 4.93 for the last row. Probing takes 2 to 12 minutes after a boot, so shorter runs do not show it.
Small uploads now share one commit per second and node instead of two. That was not measured alone.

## What a reply acknowledges

| Option | Verdict |
|---|---|
| The device sends each reading once, and the node reports a range | Not built. One lost heartbeat leaves a gap for up to 100 s. |
| The device repeats its readings, and the node keeps the committed range | Not built. A different value inside the range would be acknowledged and never flagged. |
| **The same, and the node keeps a hash of the committed readings** | Chosen: 8 bytes per session. A reply covers only a prefix of its own request with that hash, so no gap and no other value. A node that restarts stores the readings again. |

## Rejected

- A longer interval for the primary would save 0.4, and delay the reports on which the controller is tuned.
- A node could tell a device that its other node is down. Most of a cell's devices would then check within 25 s of a failure, which may be during a burst of commands.

## The price

- A reading is durable as soon as before, but acknowledged up to 100 s later. The simulator sees only the acknowledgement, so its time from an unnoticed outage to a durable buffer has risen.
- The standby's reports are rarer, so a device's newest report is about 9 s old on average instead of 6 s (computed).
- An uncurtailed device replaces a standby that stays down after up to 8 minutes instead of 2. It notices a restart at its next heartbeat.
- Reach after a leader's power loss did not change: from the first confirmation, p95 and p99 were 0.35 and 0.61 s before, and 0.38 and 0.57 s in the third row. The last row's run was starved of CPU, and its 1.9 and 2.0 s say nothing either way.

## Mistakes

- A promoted standby kept its count of heartbeats, and so would have left a new primary unchecked for minutes. The check is now due by time and role.
- The simulation required all devices to hold at most one reading at the same instant. With later acknowledgements, one seed of 200 never got there. It now requires that no reading from the faults remains.
- The simulation stopped finding the injected early acknowledgement, and we blamed the later replies. The patch named a class that no longer existed, and was silently skipped.
