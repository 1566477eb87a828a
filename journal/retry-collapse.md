# Retries that sustain an overload

**Problem.** `storm-burst` left the machine saturated long after its burst, and after a power loss on every node the
[audit](final-audit.md) found cancels that took minutes. `racing-faults` at 5M on one machine (8730397) had 341 violations of P4, and its last cancel
took 204 s (p95).

The nodes' counters, read every 2 s, showed one cause for both. In `blackout` with 1.25M devices on 8 cores, the devices sent
300,000-400,000 datagrams a second, three times their idle rate. Half overflowed the request queues, and the nodes completed 5,000-20,000
syncs a second. A queue held 65,536 requests, or several seconds of work, in order of arrival. A device gave a node four attempts
within 5 s, and then discarded its session. So most replies were for requests that nobody waited for, and the discarded sessions came back as handshakes.

## Options

| Option | Verdict |
|---|---|
| Accept replies to older attempts | Not built. The device needs each attempt's send time for its clock bound, and a late reply still follows the retries that it should have prevented. |
| A stateless "retry later" with a scheduled time | Not built. On this path an answer costs about as much as the work that it postpones. |
| A short queue | Would drop keepalives in every burst of commands, which lasts longer than a device's least timeout. |
| **Newest request first** once the oldest has waited 200 ms | Chosen. Every reply is then timely, and old requests are served if time is left. |
| **Slow retries** unless a command may be waiting: 3 s doubling, no retransmitted uploads, the standby's handshake later | Chosen |
| **Urgent requests first**, and a flag in the hello that claims it | Chosen |
| Urgency from the shadow: an unconfirmed release | Rejected. Confirmations do not survive a restart and a release has no time, so every device that was ever curtailed would qualify. |

The flag is not authenticated. A forged one competes with real handshakes, as any hello did before, and for at most every second batch with commands.

## Each step

One run each, with 1.25M devices on an 8-core virtual machine. That is more load per core than 5M on 32, and the machines' speed varied.

| Step | `storm-burst`: dispatch, worst region's p95 | Cancel | Returning devices, p95 | `blackout`: cancel, p50 |
|---|---|---|---|---|
| Before (8730397) | 32.5 s | 21.3 s | 54.9 s | 112 s |
| Newest first | 7.1 s | 4.0 s | 7.0 s | 100 s |
| And slow retries | 9.8 s | 6.3 s | 10.1 s | 81 s |

The order of the queue alone ends the storm's collapse, and slow retries showed no gain there. The order alone also **doubled the time to connect
a fleet**: the simulator boots devices as handshakes complete, and the standbys' handshakes that lost their turn piled up as retries. Slow retries removed that.

`blackout` at this size measured mostly the start of 15 JVMs on 8 cores, which took 45 s. At 5M on 32 cores with both changes, the cancel's p95 was still
not reached 84 s after power returned. We had assumed that backoff would end the overload, but **the retry rate at the backoff's limit was itself too high**: 1.4M
curtailed devices every 5 s and 8M other sessions every 20 s are over 600,000 requests a second. The nodes served about a third, without regard to need, and a cancel takes three
served requests in a row. So a standby now backs off to 60 s, and urgent handshakes go first. With those, 3M devices on 32 cores had their cancel 33 s (p95) and
37 s (p99) after power returned. The two changes were not measured apart, nor that size without them.

`racing-faults` at 5M on one machine went from 341 violations to none (be5a727), and its cancel across the power loss from 204 s to 59 s (p95, with the 16 s outage).
That includes the [faster restart](cell-restart.md), and builds shared the machine during the first run.

The urgent queue replaces a detector that gave all syncs every second turn during a storm. Most of those were heartbeats.

## At 5M devices: commands in the burst storm got slower

`./gridshed bench storm-burst --set telemetry.history_h=0` on an otherwise idle 32-core machine, old and new in turn. Seconds, one value per run.

| Commit | Dispatch, worst region: p95 | p99 | Cancel, worst region: p95 | Returning devices, p95 |
|---|---|---|---|---|
| 8730397 | 6.0, 6.1, 12.1 | 7.0, 8.2, 34.4 | 4.5, 4.7, 13.7 | 15.8, 10.3, 44.2 |
| 29530b8; the host delayed the vCPUs in its first run | 31.7, 12.0, 7.5 | 52.5, 35.0, 26.2 | 21.8, 6.4, 6.5 | never, 8.2, 6.7 |
| 8730397, on a second machine | 6.6, 7.4, 5.9 | 12.8, 18.9, 6.5 | 5.7, 4.9, 4.1 | 21.1, 18.5, 12.0 |
| be5a727 | 17.5, 8.0, 7.7 | 34.7, 22.3, 22.3 | 8.2, 5.4, 5.3 | 35.8, 8.3, 6.7 |

**The small machines overstated the gain.** There the old code had collapsed, and on 32 cores it mostly does not. In two runs of three, returning devices
now hold their state in half the time, but the dispatch is 1-2 s slower and has a tail of one keepalive interval, and the third run is worse throughout.

These pairs do not isolate the changes of this page; [overload-policy.md](overload-policy.md#the-regression-of-retry-collapsemd) does. Both new commits also snapshot the readings log four times as often ([cell-restart.md](cell-restart.md)),
which adds flushes during a backlog, and whose cost in a storm was not measured.

We read two causes from the code at 29530b8, and removed both in be5a727 with no clear gain. A returning device sent its standby one heartbeat, and
a standby that missed it treated the device as offline. And a device that was waiting for upload credit had routine priority with short timeouts.
A third is left: a returning device gives up a session after four timeouts, within 4 s, and a standby's new handshake is then routine.

980043c let it keep an established session for seven timeouts, and retry promptly at each node until that node had answered. We ran it in turn with
be5a727 on the storm over 30 s with a throttled disk ([method](performance-of-earlier-releases.md#storms)), and not on the burst for which it was meant:

| Commit | Dispatch, worst region: p95 | p99 | Cancel, worst region: p95 | Returning devices, p95 | Backlog |
|---|---|---|---|---|---|
| be5a727 | 7.7, 6.6, 6.1 | 8.4, 7.3, 6.5 | 5.7, 6.5, 5.2 | 6.4, 6.1, 4.8 | 56, 68, 53 |
| 980043c | 11.2, 5.2, 6.1 | 14.3, 5.6, 6.5 | 13.2, 4.6, 5.4 | 25.9, 3.5, 4.7 | over 70, 50, 50 |

One pair was worse, one better and one equal, so it was reverted. The one unthrottled run of this storm at e422ba8 had a dispatch of 4.8 s, on another
machine. We cannot say how much of the difference is the disk, and how much the changes on this page. They stay, because P4 outranks the reach time in a storm.

## Other corrections

The first version chose one policy by precedence, so a curtailed device that was also catching up, or had one session, backed off to 20 s again.
An independent review measured releases of up to 23 s in those states. The limit of 5 s now applies on top of any policy.

## The price

A device replaces a dead node after about 45 s instead of 7 s, once it has noticed, and promotes its standby after 9 s instead of 4 s (8 s after an
unanswered upload). Its other node reaches it meanwhile. A curtailed device with one lost datagram in a handshake waits 3 s.
