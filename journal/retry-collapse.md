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

The urgent queue replaces a detector that gave all syncs every second turn during a storm. Most of those were heartbeats.

The first version chose one policy by precedence, so a curtailed device that was also catching up, or had one session, backed off to 20 s again.
An independent review measured releases of up to 23 s in those states. The limit of 5 s now applies on top of any policy.

## The price

A device replaces a dead node after about 45 s instead of 7 s, once it has noticed, and promotes its standby after 9 s instead of 4 s (8 s after an
unanswered upload). Its other node reaches it meanwhile. A curtailed device with one lost datagram in a handshake waits 3 s.
