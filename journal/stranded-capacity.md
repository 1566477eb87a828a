# Capacity that an event could not reach

## Problem

Candidates were fixed at the first round, and left out whatever another unfinished event had released. An emergency after a
lowered event got half of its target while more than the rest was free. A second event on 100 devices got none: the first
protected 50 controls, and the second wanted 50 of its own. A cell that had just restarted quoted 0.024 MW, and the center refused
the event. A scheduled event that was cancelled cost its devices a whole rest period.

## What a freed device is compared with

| Option | Verdict |
|---|---|
| A new stratum of the freed devices, with rebounding devices in both arms | The original plan; not built. It credits the emergency with the rebound that it suppresses, while the running event stops offsetting that same rebound. The two would report more than the grid sees. It also costs a second holdout. |
| Candidates from the start, never controls, usable once free | Chosen. Every event is compared with untouched devices, so concurrent events add up. |

Devices that return or are enrolled differ from the others in unknown ways, so they do get strata of their own. The design stays
one flat list that only grows, so the sampler and the verifier index strata as before. The thresholds for a late survey rise with
each one: 1,000 devices that return five per round form at most 15 strata instead of 200 (`SelectionTest`).

**The first version was biased, and its tests passed.** On steady loads over four minutes the error was under 2%. Longer runs
on the physical fleet showed it. Reported less true shed of the emergency, as a share of its target, from
`CapacityStudy physical 40000 10` with the earlier controller (± one standard error):

| Situation | First version | Rebound counts for the last releaser |
|---|---|---|
| After another event was lowered | +4.1% ± 1.0 | -0.5% ± 0.9 |
| During another's restore window | +4.5% ± 0.8 | +0.5% ± 0.7 |
| Beside a running event | 0.0% ± 0.4 | -1.1% ± 0.4 |

A device that two events had used was in neither arm of either once it was released, so nobody counted its rebound. The rule was
old, but only displaced devices had met it. The last row is -0.7% ± 0.3 over 30 seeds with the predictive controller; we
have not found a cause for it.

With the predictive controller, `CapacityStudy field 200000 6`. The emergency asks for 45% of the region's capacity, and samples are
from 5 to 10 minutes after its creation:

| Situation | True shed | Report error |
|---|---|---|
| Beside a running event | 99.9-103.8% (both events: 100.8-104.7%) | -0.1% ± 0.3 |
| After a decrease from 70% to 7% | 99.9-103.1% | -1.1% ± 0.3 |
| During a restore window | 100.0-102.7% | -0.8% ± 0.3 |
| 10 s after a restart | 99.1-102.3% | -1.3% ± 0.4 |
| Four fifths return after a minute | 96.6-106.3% | -2.5% ± 1.3 |

The last row shows the price of the emergency holdout. The first fifth is drawn down to 0.5% before the others return, a
selected device never becomes a control again, and those strata stay noisy for the whole event. After a restart we know that more
devices are coming, so rounds stop at 80% of a stratum for a minute. That replaced a wait of up to 30 s before the first round.

The verified total with late strata is off by -0.3% ± 0.2 (`EventAccuracyStudy late_devices physical 20000 60 120`).

## One holdout

| Option | Verdict |
|---|---|
| Each event protects the tail of its own order | The earlier code. Independent tails add up, and finding one needs the event's whole shuffle. |
| Count the others' protected devices as one's own controls | Not built. A regional emergency could be left with the controls of one feeder. |
| Each stratum holds out its lowest hashes under a key that concurrent events share | Chosen. Each holdout is a random sample of its own stratum, and the holdouts nest. |

The design stores the holdout, which adds 86 kB to a first round of 959 kB at 1.8M devices. A new leader therefore needs no index
of another event to respect it. Selection orders keep their independent keys. A feeder emergency inside a regional event gets
221 of 245 devices; it got 83.

## Waiving usage

Charging at the start instead of at selection would be simpler, but a device that misses the cancel begins by its own clock,
and would exceed its program's limits. So the charge stays, and the leader logs a waiver for the devices whose confirmation it sees
before the earliest begin that they may hold.

- The state machine already accepted a new start, but kept each duration limit where it was. An earlier start would have
  lengthened curtailments past the limit.
- On real processes, an event that was postponed and then advanced stayed 7% short. Its waived devices were waiting for a minimum
  off time, although they had never begun. The unit tests had only postponed.
