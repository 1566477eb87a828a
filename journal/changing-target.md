# Following a target that changes every few seconds

## Problem

In [the stress test](reports/stress.md), a target that alternated by 10% every 2 s selected 88% of the fleet within a minute. The true shed then stayed 13 to 19% short, the status showed no shortfall, and the verified total was up to 40% high.

Each decrease waived the minimum on time, and each released device rested for 5 minutes. So every increase took unused devices, and an emergency may take nearly all controls. The status was not computed wrongly: its margin was ±50%, and its capacity was noise.

## Options

| Option | Verdict |
|---|---|
| Never waive the minimum on time | Not built. A first, deliberate decrease would wait 2 minutes |
| Run a round only every 10 s, whatever the amends | Not built. It slows the consumption fivefold and does not bound it, and every amend waits |
| Release only what the unused devices can replace | Not built. It keeps a fifth as controls, but first gives half of the fleet an event, and triples the standard error |
| **Keep the devices for the next increase, once amends have shown short dips** | Chosen |
| **Withhold one of the last controls for each device that a decrease has made unavailable** | Chosen, as the bound for every other sequence |

The first rule retains at most the depth of the recent dips, so the center's small moves of a share retain little, and a deeper decrease is followed at once. The second changes nothing while no amend has lowered the target, so an emergency can still take all that it could before. Planned steps are subject to neither.

## Measurements

`SetpointStudy field 50000 1 300 0.3 14400 WATTS`: the real planner and verifier on `field` appliances in simulated time, with a new target every 5 minutes for 4 hours, changed by up to 30%. Errors are those of the last whole minute before each change.

| Watts per device | Mean error | Worst minute | Selected | Verified against the truth |
|---|---|---|---|---|
| 40 | 3.7% | -11% | 13% | +0.9% |
| 80 | 4.1% | -17% | 25% | +0.6% |

These figures are the same with and without the two rules, which such targets never trigger. One seed each.

The stress test's case, on real processes, one run: the event selected 35,941 devices instead of about 88,000. The true shed was 107% of the target while it alternated and 97 to 98% afterwards. The result verified 515 kWh of a true 505.

## Left

The answer to an amend is sent before its round, so only the status has the alarm.
