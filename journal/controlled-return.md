# The controlled return of load, and pre-cooling

## Problem

An 8 MW event rebounded by 24 MW, and at the target size an immediate cancel is a step of 4 GW before any rebound. The only control was the length of the restore window.

## Invariants

1. **Every command is safe by itself.** Its restore time, ramp and lease keep the ramp limit without any later message. The leader only releases earlier, and never adds after the end.
2. **One budget.** The highest shares that unfinished events hold add up to at most the fleet's limit. Within a region, each cancel is scheduled when it is applied, against the ramps of all other events.
3. **A cancel extends nothing.** It is a release with a time, so the periods, P4 and P5 need no new rule.

## Decisions

| Question | Chosen | Rejected, none of it built |
|---|---|---|
| How load returns | Releases ahead of a long restore window | Rounds with a negative target. They could offset a rebound with fresh devices, but would charge those an event for time that is not settled |
| Where a share lives | In each event's specification, so fences, restores and rebuilds cover it | A registry change, which needs a second reconciliation loop with decreases before increases |
| Who schedules a cancel | The state machine, from the load that the last round logged | The proposer: the events of one `cancel-all` arrive concurrently at different nodes |
| "At once as far as the budget allows" | All at once if it fits in the minute, and otherwise an even ramp from now | A burst and then a ramp puts twice the limit into the first minute |
| Leases | They start to expire earlier, from 5 minutes. A new stagger is a command, since a device may miss a shorter lease | Leases over 15 minutes break P5 |
| Feeders | A window per feeder from the fitted model | Feedback per feeder, whose noise is a large part of a typical limit; or pacing the region by its tightest feeder |
| Pre-cooling | A form of the curtailment command, replaced 20 s before the begin | A second event, with its own selection, control group and rest |

There is no new exchange of messages, so there is no new Spin model.

## Fixed groups

A connector releases a group with its first member, and the minimum of 30 offsets lies in the first 3% of a window.
**Invariant:** the members that an event selects together have equal offsets, and a device's offsets in an event never change.

| Option | Verdict |
|---|---|
| The connector holds a group until one chosen member returns | It would curtail the others past their leases and logged periods |
| Offsets from the registry's group | An update of the registry would change issued commands and the periods of sealed events |
| One cohort per group | Each entry's cost would grow with the groups |
| The event numbers each group at its selection, and stores the numbers as bit planes | Chosen. Multiples of the golden ratio spread the numbers more evenly than a hash |

## What failed

- **Trusting the model for a release.** With the `field` fleet it predicted a peak of 76% of the limit, so the controller released everything in 9 minutes. The truth was 100%, and 127% on a feeder.
  An early release now counts 1.5 times until it is measured, and feeder limits count by half at first: 71% and 96% on that seed. The two changes were not measured apart. On `physical` the peak was 61% to 66% before and 57% after, at other fleet sizes.
  Leaving the steady rate out of that margin gained little: 59% to 64%, on other seeds.
- **A local `cancel-all`** is one entry, and each event saw the budget as free: 3,800 devices in a minute against 2,000. It now reads the staged events.
- **Half of the free budget is 0** beside a cancel's ramp. A 2-minute event got a window of 2 hours on real processes. A window now gets at least a tenth of the share.
- **Feeder limits within the noise.** A 4-hour event with limits near 200 kW exceeded them by 33% to 70%. The planned excess now includes random load. That case was not run again.
- **Duration limits.** Releases alone cannot return a 4-hour event under a 2-hour limit within half of its target: 378% of that limit, against 626% without control. The plan said 269%, so the preview refuses it.
- **Decay.** On real processes at a time factor of 30, the true ramp was 1.61 MW a minute at an end and 2.05 at a cancel, against a share of 1.3. Devices that are still curtailed fill their storage, and no round replaces them:
  the cell that was lost showed 1.05 MW a minute before any lease had expired. The budget counted only releases; see [below](#decay).

## Decay

**Invariant:** in every span of 65 s, an event's releases and the decay of its unreleased devices fit in what the other events leave of the share.
A cancel also leaves room for the steepest decay of each running event, since a `cancel-all` starts that decay before any schedule can act.

Each plan logs the shed that is lost in each of 15 minutes without rounds, from now and from the end. That takes about 125 bytes of each round, and none without a ramp limit. A ramp adds it for the part that it has yet to release.
Figures are the true peak as a share of the limit, from `ReturnStudy STOP physical 20000 1 1 1 0.47 30`. Decay alone takes about 84%.

| Step | End | `cancel-all` | All cells lost |
|---|---|---|---|
| Releases only | 113% | 137% | 84% |
| The decay with the returning load's margin of 15%. A cancel that cannot fit takes the delay with the lowest excess | 94% | 100% | 84% |
| A margin of 50%, since the default model had 73% of the true decay | 91% | 84% | 84% |

- **Subtracting the steepest decay from the share** was rejected for cancels without being built. What is left cannot return the load in 12 minutes, whereas a ramp that waits 2 minutes fits.
- **A wider lease stagger can be worse,** because its first leases expire within the decay. The stagger is now the first that fits, or else the best by the model.
  At a time factor of 12 and a limit of 0.25, that choice still raised the true peak from 82% to 95%: the model overrates late releases, whose rebounds offset each other.
- **Cost.** The reported excess is conservative: up to 60% where the true peak was 90%. Where decay takes nearly the whole share, a restore window gets only its minimum of a tenth, and is 53 minutes long in `scenarios/controlled-return.yaml`.

That scenario ran once more on real processes, on a shared machine, with no history violation and no comfort violation:

| Stop | Before | After | Time over the share |
|---|---|---|---|
| End | 124% | 91% | None |
| Cancel | 158% | 82% | None |
| Loss of the cell | 84% | 89% | None |
| End with a rebound limit | | 105% | 25 s; releases are at their minimum |

On new seeds from 201, at 1aaea3e5, the worst true peaks were these. The peak without a limit is in parentheses.

| `ReturnStudy` arguments | Seeds | End | `cancel-all` | All cells lost |
|---|---|---|---|---|
| `physical 20000 201 203 1 0.47 30` | 3 | 90% (299%) | 83% (324%) | 79% (79%) |
| `physical 30000 201 203 0.25 0.25` | 3 | 61% (311%) | 78% (320%) | 76% (121%) |
| `field 30000 201 202 0.25 0.25` | 2 | 48% (155%) | 58% (190%) | 64% (92%) |

## What holds homes for hours

Wrong guess: that the controller's margins leave a third of the rebound limit unused. The three feeder limits cause it, by holding their devices back.
Their worst seeds are at 82% to 96% of those limits, here and [earlier](earlier-measurements.md#the-return-of-load), so little can be gained without feedback per feeder. Nothing was changed.

| 1-hour event at half of its capacity | Seeds | Rebound | Worst feeder | Last device returns after |
|---|---|---|---|---|
| `rebound physical 50000 201 202 1 0` | 2 | 64% (127%) | 83% (186%) | 7.9 hours |
| `rebound field 50000 201 201 1 0` | 1 | 71% (123%) | 82% (158%) | 6.7 hours |
| `physical` without feeder limits, seed 11: 50,000 and 250,000 devices | 1 | 84% and 87% | | 1.7 hours |

No run violated a comfort limit.

## Replaced tests

| Old | New |
|---|---|
| `TargetHoldTest.spreadsTheReturnsAtADurationLimitInsideTheRestoreWindow`, expected to fail, counted at the end the devices that would return at the limit | The same count just before the limit, and the same bound on each release until then |
| The simulation allowed a cancelled event a hard end 30 s ahead | 12 minutes for events with a ramp limit, and 30 s for all others. The history check now holds each device to the acknowledged hard end |
