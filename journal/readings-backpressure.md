# A readings log whose load does not depend on its speed

**Problem.** When commits slowed down, the log got each reading many times, and [stayed slow](bugs/readings-overload-outlasts-stall.md) after the cause had ended.
Installed firmware does not change, so the servers had to end that by themselves.

**Invariants.**

1. A node submits no reading that it has in flight, or that it saw committed last for that device.
2. A node holds about as many bytes as the log commits in 3 s, or in three times its least recent latency, and defers further uploads at once.
3. While the log is slow, no reply makes a device send anything before its next keepalive, except one upload of released firmware. A backlog chunk that is in flight is repeated until its commit ends.

A non-voter already [sent each entry once](large-region.md#tracing-it). Commands never waited for readings: they have their own log, and no sync reply waits for a commit.

## Options

| Option | Verdict |
|---|---|
| Fingerprints for uploads as for syncs, and a map of the submissions in flight | Chosen. A repetition is acknowledged from the fingerprint, or shares the original's commit |
| Answer every upload within 2 s, with a deferral if need be | Not built. A client that uploads once would lose an acknowledgement that is merely late. Only a repetition of current readings is deferred, and only while the log is slow |
| A queue of 1 s at the measured drain rate | Not built. An idle node measures its tiny entries, and would refuse the burst at an interval's end |
| **A limit that halves with each commit over 3 s, and doubles with each timely one** | Chosen. It starts at the former 32 MiB, so a healthy log refuses nothing |
| Voters refuse entries when their queue is long | Not built. Every sender now limits itself by the latency that this queue causes |
| A credit of no readings with a delay also suspends current uploads | Chosen. It needs no new field, and released firmware ignores it |

## Measurements

`ReadingsStallTest` runs the production agent, gateway and upload queues in the capacity model: 3,000 devices with 60 s readings, six voters and three non-voters.
Its log commits three times the idle load and, like Raft, keeps entries whose sender has timed out. The relay is modelled as one hop.
Idle devices send 179 datagrams a second, and 162 once they have probed their routers.

| Stall | Datagrams per second at most in it: before; after | 60 to 80 s later | Readings appended per reading stored |
|---|---|---|---|
| 15 s | 163; 162 | 162; 162 | 1.08; 1.07 |
| 90 s | 1,199; 248 | 949; 169 | 48; 1.08 |
| The same with new firmware | 1,199; 164 | 949; 169 | 48; 1.08 |
| 240 s at 5% of the capacity | 1,141; 284 | 953; 168 | 96; 1.14 |
| 900 s, so that every device has a backlog | 2,970; 266 | 2,960; 173 | 275; 1.14 |

Before, no device got another acknowledgement after a stall of 90 s or more. A backlog of days needs longer than a minute, at the pace of its credit.

## Wrong guesses

- With a least limit of 4 KiB, each node sent that much again after every timeout. The stall of 900 s left 1.7 copies per reading, and the rate was 1.5 times idle after a minute. A timeout now leaves one batch at a time.
- Backlog credit first followed the smaller limit of both queues. When every device has a backlog, no current reading raises that queue's limit, and the drain took 110 s instead of 60.
- Every commit over 3 s counted as congestion, so [a slow fsync throttled readings](bugs/slow-fsync-throttles-readings.md). The least recent latency then stood for the disk's, which [fails if only some fsyncs are slow](bugs/variable-fsync-throttles-readings.md). That entry has the present rule.

## Cost

A backlog worker keeps 8 bytes per device that has used it, and hashes each chunk. After a commit of over 3 s, some readings wait for their device's next keepalive.
Released firmware still sends one upload per keepalive while the log is stalled, which is up to 1.6 times the idle traffic.
