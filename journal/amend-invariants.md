# What an amend may change

## Problem

Steps, gaps, ramp-ins, pre-cooling and return limits were each added to an event with one start, one end and one target. An independent test of steps found 17 bugs, most in a pair of them.
Each came from state that recorded the path of amends: a phase, a share in watts of an old peak, a limit from an old begin.

## Invariants

1. A region's target is a function of the schedule that it last accepted, its share and the time. It needs no contact with the center.
2. The open shares keep their fraction of the target through every amend. What is closed, finished or undelivered is a shortfall.
3. An amend changes only what it names, and passes a creation's guards for what it raises or moves.
4. Only a gap in the schedule begins a new occurrence for program limits. A duration limit counts from the first period that is no pre-cooling.

`AmendedEventPropertyTest` compares a center and three cells with `ScheduleModel` under random amends, local cancels, partitions and restarts.
A second variant also imports feeder limits and divides them anew, and [checks the real planner's excesses](bugs/released-devices-have-no-feeder-excess.md#the-property-test) against them.

`black-box/random_amends.py` does so with 12 server processes and 336 devices, under kills and partitions, with a gap of 16 minutes in a region that is cut off for 19.
Its first run had two violations in about 12,600 cases, both of the model: it wanted a shortfall from an event that every region had cancelled, and that the status showed as cancelled.
The second, with seed 2, failed. Its 26 violations of the target all lie in the first 90 s, in which the shared machine had no free core: nodes answered `unavailable`, and devices discarded late commands. The status counted those devices as assigned and unconfirmed, with no shortfall.
Three pending amends were replayed as refused, since their region had ended the event meanwhile, which the model now expects. It has not run on a quiet machine.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A region that leaves the scope and returns | A new `occurrence_log_index`, so that results credit nothing in between, and a `continued_log_index` for program limits | The old index for both: results would treat the interruption as commanded time |
| A closed share at a new scope | The open regions divide their own scaled sum | Subtracting it from the target, whose unit it no longer has |
| A cut-off share at a new scope | It falls with the target, and does not rise | Scaling it both ways. An existing test showed that a widened event then gave nothing to the only reachable region |
| A later end after a last step of 0 | It extends that step | Deleting the step, which curtails homes at times that nobody named |
| A new start | It shifts the steps, and the end stays, as documented | Shifting the end too |
| A left-out region that an amend names | It stays out, since naming it narrows the scope | Letting it join |
| Resuming after a gap | By the schedule alone, as the brief says | A confirmation at most 15 minutes old |

## Cost

A region that is cut off before a cancel runs every later occurrence, for up to 7 days. The answer to the pending cancel says so, and names the region's own API.
An amend that can raise the return of an event with limits waits for the regions' quotes. Entries of version 5 replay by the old rules, which stay beside the new ones.

## Changed checks

| Old | New |
|---|---|
| `model/resume.pml`, and the P4 check that a region does not resume after 15 minutes without contact | Removed with the confirmations. P9 now requires rounds in every occurrence of a cut-off region; `StepPromisesTest`, `EventStepsTest` and `ServerTest` expect the resume |
| `AmendmentTest`: an OpenADR event resumes after an operator's earlier end | It runs no later step |
| `EventAmendmentTest`: a later end deletes a last step of 0, and a new start deletes steps | They stay, and shift |
| `ApprovalTest`: a narrower scope is held for approval | It runs at once, and a wider one is held |
| `RandomRevisionsTest` allowed a share of 0 after a change of scope in a partition | The exception is gone |

## The check on real servers

`black-box/random_amends.py --seed 3` held at daf05fdf, with 0 violations in 12,864 cases, 202 of them after 15 minutes without contact. Two earlier runs had failed, and its model was corrected after each: for 2 and 3 violations.
The second also had 26 violations in its first 90 s, at a load average of several hundred, which were not traced.
