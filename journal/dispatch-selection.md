# Selecting devices without a sort or a scan

## Problem

The quote and the first round are on the path from the operator's request to the first packet, whose whole budget is
2 s. The largest region has 1.8M devices, and the first event may reach a JVM that has never dispatched. The selection
must also be a random sample within each stratum, or the control group means nothing.

Times below are from `DispatchStudy first-round peak 1800000`, single runs on a 32-core machine that other builds and
tests kept busy (load average 3 to 35). They vary by a factor of two between runs.

## The order

| Option | Verdict |
|---|---|
| Sort each stratum by a keyed hash | Not built: 1.8M keys to sort for a prefix of 0.5M. |
| Threshold on a keyed hash | Not built: no sort, but counts are only binomial. The 150-device holdout of a small stratum would need a second, exact mechanism. |
| Fisher-Yates shuffle from a keyed generator, run only as far as it is read | Chosen: exact counts, one swap per selected device, and a new leader rebuilds it from the committed members and key. [Since replaced](constant-size-rounds.md) by the threshold. |

The plan was to keep a boundary per stratum in the controller's state. It turned out unnecessary: each round walks the
order from the start and takes the first devices that are available. That also handles devices that were offline when
their turn came, and releasing in the same order is first in, first out.

Overlapping events were meant to share one key. With different scopes they have different strata, so one event's
boundary cuts unevenly through the other's. Independent keys avoid this: what one event takes is a random sample of the
other's stratum. The holdout is still shared, since it is whatever no event took. The minimum holdout was not, which
[stranded capacity](stranded-capacity.md).

One trap: the season's event count includes a running event. A second event would have put exactly the first one's
devices in its "recently used" stratum, with no uncurtailed member to compare against. The survey subtracts it.

## The scan

| Step | Time |
|---|---|
| Survey of 1.8M devices, first in the JVM | 206-304 ms |
| Survey, repeated | 103-204 ms |
| Quote from a cached survey | 10-14 ms |
| First round from a cached survey (504k devices), after 3 discarded dry runs | 41-57 ms |

We guessed 20-30 ms for a warm survey and were wrong by five times; a profile put most samples on the first load from
the observations, so it is bound by memory. That settled the design: every node surveys its region every 10 s, and a
request uses that survey. It costs 1-2% of a core per node at 1.8M devices. Staleness is safe because the state machine
checks eligibility again. A scoped event, or one whose priority lets it displace another, still pays for its own survey.

Later rounds first made one pass per stratum and arm over the observations, 219 ms (and 1,197 ms once, under a profiler
while six other simulations ran). One sequential pass takes 115 ms. An amend waits for this pass, so it is the next
thing to cache if amends need to be faster.

Strata are stored as bit planes of the stratum number. The first round is 959 kB at 1.8M devices. One bitmap per stratum
would cost up to 2 bytes per device, since sparse Roaring containers are arrays.

## Sizing the first round

Rated power is useless as an expected yield: a 4 kW water heater that runs 8% of the time sheds 0.32 kW. The mean of
min(rated power, present power) over the stratum needs no per-type constant. With the fleet of `peak-event.yaml` the
first round selected 503,828 of 1.8M devices and shed 100.2% of its target.

## Rotation

Filling the highest-yield stratum first would put a whole season on thermostats and batteries. Shares proportional to
yield, with the least used class first, spread it. Over 15 events and 200,000 devices, 95% of online thermostats
served 3 or 4 times and 94% of water heaters once or twice. Batteries were too few per region to split by use, and most
reached the program's limit of 6.

A program's duration limit would release a whole first round at one instant. Devices therefore leave at random times in
the last quarter of the limit.
