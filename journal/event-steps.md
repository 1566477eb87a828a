# Events have steps

## Problem

The center applied each OpenADR step as an amend, and created a replacement event (`ID-2`, `ID-3`) after each gap and at each change of
start, scope or priority. A cut-off region followed no step. Opt-outs, regional cancels, shares, capacity and usage each had to be inherited, and
each inheritance had its bugs (`bug-openadr-*.md`). An ended event could be continued at any time, so none could be freed.

## Invariants

1. One OpenADR event is one event. Its steps are a function of the document, the program's settings and two stored times.
2. A region logs each transition between steps by itself. A command expires with its occurrence, so a gap needs no message.
3. No occurrence after a gap starts more than 15 minutes after the center has committed a cancel.
4. Nothing is credited in a whole interval of a gap.
5. A finished event stays finished. The center logs each region's finish.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How rounds see steps | The region stores the specification of the present step, so a step is an amend to the tuned controller | A function of time at each of about 20 uses of the target and the end |
| Results | One per event, with the gaps excluded | One per occurrence. It would draw new controls each day, but every result API and store is keyed by the event alone |
| Contact | A logged redelivery with a region time that the center's leader read before its barrier | The time of the last status call: a failover loses it, and a deposed leader or a delayed message renews it |
| Shares | The total steps and one share of the peak | Steps scaled per region: a share of 0 would be a gap, and a restored center would lack the steps |
| A shed after the end | Refused | Reopening, which breaks invariant 5. This ends the use of one standing OpenADR event for many dispatches |
| `cancel-all` and finished events | The logged finish | A smaller clock margin, which could omit a running event |

`model/resume.pml` has 1,677,525 states and no violation; it finds each of six injected bugs. One is a resumed occurrence that is
postponed in place, and so keeps its old confirmation.

## Measurements

Closed loop, 20,000 devices, steps of 20 minutes at 5, 12, 8, 0, 15 and 10% of the initial capacity, before events had a plan:

| Fleet | True shed | Verified | Steps |
|---|---|---|---|
| Steady | 2,422 kWh | 2,439 kWh, standard error 10 | Within 0.1% of the capacity from each step's third minute |
| Physical | 4,243 kWh | 4,137 kWh, standard error 340 | The last varied from 3% to 13%: the event had used 18,331 devices, and 691 controls were left |

`scenarios/cut-off-steps.yaml` ran once to its end, with six server processes and 20,000 devices on a shared machine. The region was cut off
from 10 s to 440 s, and lost its leader at 59 s and, in the gap, at 200 s. The history had no violation. The verified shed was 335.5 kWh, and the true one 342.3.

| Target (MW) | 2 | 5 | 3 | 0 | 6 | 4 |
|---|---|---|---|---|---|---|
| True mean | 2.00, at the first round | 4.98 | 3.02 | 0.00, in the second minute | 5.87 | 4.00 |

## Wrong guesses

- The minimum off time first applied across a gap. After a gap of 10 s, 95 of 200 heaters could not be reached again. An occurrence
  now counts as a new event for it, as a replacement did.
- The closed loop's verifier first gave 31% of the truth. Its replay had never seen a lease renewal, so each curtailment ended after 15 minutes.

## Changed checks

| Old | New |
|---|---|
| Tests of replacement events and their inheritance | Removed with the mechanism. `AmendmentTest`, `ServerTest` and `PollingTest` expect one event; `EventStepsTest` covers the region |
| A late extension is dispatched as `ID-2` | It is refused, or its region is missing from `Gridshed-Regions` |
| An event that is deleted in a gap of 25 s never resumes in a cut-off region | That contradicts invariant 2. `ServerTest` and the P4 checker require it after 15 minutes without contact |
| Simulation: every commanded interval of a window is paid | Those outside the requested gaps are, and those inside must not be |
| P9: rounds from the start to the end | Rounds in every occurrence that the region may start |
| P5: a whole curtailment is checked against the gaps known to its last command | Each command is checked for the time that the device held it. In seed 2000291 at 671a7102, an amend added a gap that began and ended while the device was offline |
| An expected failure at seed 1207043 | Removed: the seed draws another workload. Its bug was not fixed by this change |
