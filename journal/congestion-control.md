# Sending at the link's rate

## Problem

On [separate machines](reports/time.md), nodes overran their links and sent 1.4 to 2.1 pushes per command. 0.3.0 began every burst at 150,000 a second, changed that by 3% or 15% every 50 ms,
and left replies and standbys outside its control. [The manual](../docs/internals/gateway.md#pacing) has the rules that replace it.

TCP's methods do not carry over. Each push goes to another home, with round trips from 20 ms to seconds and 10% random loss. Any share of the homes may have just lost power. A burst lasts about a second, or ten round trips.

## Design

| Question | Answer |
|---|---|
| How many confirmations should have come? | The node learns the distribution of round trips from first pushes, and convolves it with what it sent. Ages that no push has reached yet take a long-tailed prior |
| How fast may it grow? | As in BBR, to a multiple of the delivered rate, so the round trips themselves set the pace |
| Are they lost or late? | Missing ones lower the rate at once, but leave no memory. Only pushes that are still unanswered after 360 ms, while later ones were answered, slow the growth, as in RACK |
| Is the link full, or are homes offline? | A full link keeps delivering when the rate falls. If the yield stays the same for 0.5 s, it becomes the new base |
| Is the node's own interface the bottleneck? | `SIOCOUTQ` shows it, and the node keeps 500 datagrams there at most. `IP_RECVERR` would report only drops, and would fill the socket with ICMP errors |
| Has the primary merely not sent it yet? | The standby infers that from the confirmations in its digests, so the format did not change |

Pushes leave in a scattered order. Otherwise a feeder without power would be a long run of unanswered pushes, and pass for a stalled link.

## Real processes

`benchmarks/limited_link.py DIRECTORY`: three nodes behind 50,000 packets a second each, on 8 cores of a busy machine. An echo program reaches 50,000 round trips a second there.
Utilization counts from the first applied command to p95, so it includes about 0.3 s of round trips and of the last retransmissions.

| 450,000 devices, 337,500 commands; one run each | At the node's interface: p95, s; utilization; pushes per command | At a router |
|---|---|---|
| Event | 2.88; 0.85; 1.14 | 3.36; **0.75**; 1.25 |
| Cancel | 2.69; 0.89; 1.15 | 2.78; 0.86; 1.27 |
| Event, as the link halves | 4.22; 0.91; 1.14 | 4.67; 0.85; 1.26 |
| Cancel, as the link halves | 4.52; **0.81**; 1.32 | 4.93; **0.75; 2.11** |

The targets were a utilization of 0.85 and 1.35 pushes. Only the outbound direction was limited, and no run had a violation. We did not trace the last cell, in which the router dropped 596,000 packets.

An earlier run at a router with 600,000 devices saturated its cores. Its halved event took 7.9 s, and its halved cancel 17.9 s, which led us to the defect with slight loss below.
With 0.3.0 in that setting, two thirds of the halved event were confirmed after 15 s, and the nodes' metrics could no longer be read.

## Capacity model

One cell of 1.71M devices on five nodes; p95 in seconds, and pushes per command. The model's links give no signal to the socket.

| Link, packets a second | 0.3.0: event | Cancel | Now: event | Cancel |
|---|---|---|---|---|
| 90,000 | 2.12; 1.88 | 1.62; 2.01 | 1.99; 1.43 | 1.61; 1.39 |
| 150,000, which 0.3.0 assumed | 1.37; 1.32 | 1.04; 1.28 | **1.47; 1.42** | **1.10; 1.50** |
| 600,000 | 1.16; 1.19 | 0.90; 1.21 | 1.07; 1.22 | 0.66; 1.26 |
| 150,000, 40% of the homes just offline | 1.47 | 1.24 | **1.86** | **2.15** |
| 150,000, `storm-burst` | 2.89; 1.34 | 1.15; 1.30 | 2.84; 1.44 | 1.23; 1.51 |

**Finding a limit costs about 0.1 to 0.2 s of the link's capacity in lost pushes,** because their loss shows only a round trip later. A constant that happens to be right is better. Telling offline homes from a full link costs 0.4 to 0.9 s.
`storm-burst` varies from 2.8 to 3.5 s by seed, against 2.6 to 2.9 s, because an overflow can also lose a read barrier's TCP segment.

## Each step, and what failed

| Version | Measure | Before | After |
|---|---|---|---|
| Any deficit of confirmations slows the growth. It passed every synthetic test | Four steps of 347,000 commands on a busy machine, p95 | 1.7 to 3.6 s at 0.3.0 | **2.7 to 6.3 s** |
| Only mature loss does | The same | | 1.7 to 2.3 s, but 5.4 s for the first event |
| Changes are taken in parts. Pushes had carried a time from before a scan of 0.3 s, and so looked lost | The first event | 5.4 s | 2.8 s |
| Standbys wait for a primary that makes progress | Their pushes per command there | 0.03 to 0.25 | 0.00 to 0.05 |
| Confirmations of retransmissions no longer shape the distribution | The rate after a link halves | Spirals down, since old pushes seem due | Holds |
| Requests stay paced while a barrier is late | Late barriers per step behind a router | 10 to 129, at 20,000 a second | 0 to 14, at 50,000, so not alone |
| A standby waits 2 s for digests that stop on a full link | Standby pushes per command as the link halves | 0.29 to 0.34 | 0.03 to 0.34 in later runs, so no clear gain |
| The base yield follows a slight loss while the rate is below its peak | Share of the link that is used when the yield falls to 0.82 to 0.84, in the unit test | 26 to 56% | 98% |
| A start at 100,000 instead of 60,000, and a gain of 1.4 near the nominal rate | `storm-burst`, seed 1 | 3.2 to 3.6 s | 2.9 to 3.0 s |

- **A pause looks like loss.** A collection or a descheduled thread withholds confirmations for 100 to 300 ms, several times per burst. We first tried to tell the two apart by whether the deficit was repaid. Making the wrong answer cheap worked better.
- **A lower start is not safer.** Growth reaches twice a link's rate before anything shows, so starting there costs the same.
- **A standby took an idle digest interval for silence** 2 s into a long burst. A busy node now keeps its digests frequent.
- **Unanswered retransmissions must not count.** They go to the homes that answer least, and had driven the rate to its floor at the end of a burst.

## What is left

Barriers and digests share the link, and TCP repairs a loss in 200 ms at best. A queue of their own, by DSCP or a second interface, would remove most of the remaining cost of an overflow.
Nothing measures the link between bursts, so replies overflow a link that is much slower than `initial_exchanges_per_s`.
