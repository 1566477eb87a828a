# The payment ledger

## Problem

Results ended in Wh per device. A quarter to a third of the homes have a negative figure, and a floor per home would have paid 2,967 kWh against 2,067 verified.
Statements were directories that the operator had to keep and chain.

## Invariant

For each event or season, home, program and account, the sum of the approved lines equals what the newest approved run that covers it computed as owed.

A run holds differences, so this needs only that no approval falls between a run's start and its own. A new run therefore supersedes an unapproved one.
A node claims a run with the next attempt number, and a page counts only if its item has the same attempt. `model/ledger.pml` finds a wrong sum without any one of these three rules.

## Options

| Choice | Rejected | Why |
|---|---|---|
| One ledger | One per program | A premises figure includes a battery that another program pays for. One computation per event sees both |
| Pages by hash bucket, run and item | A record per line | 45M writes on the apply thread for 3M homes and 15 events, against 123,000 |
| | Pages sorted by home within an item | A home's page needs a seek per item, and there are 25,000 feeder events a year. A bucket is one range |
| Largest remainders | Rounding of cumulative sums, which streams | One restated home would move a cent in a large part of the others |
| The leader computes, and logs the amounts | Each replica computes | The rows are in the regions, and a change of policy would need a version gate |
| The program is a column of the signed row | The center's directory | It has only the present program, so a switch would reprice old events at their next restatement. Rows of earlier releases still use it |
| Named seasons | The program's `season_start` | It is one mutable value, and correcting it would pay a second season |
| A rate starts now by default | Since the first event | A utility that has paid earlier events from statements would pay them again |

A first draft derived season credits only from the events before `--to`, so a run with an earlier `--to` would have taken back later events' credits.

## Markets

The first design filtered a view's device rows by member. That selects each home's own highest days, which biases the sum upward. The region now sums the members first, and applies the baseline once.

## Measured

One run each, on 6 cores shared with builds. The first preceded the support of premises results.

| Run | Result |
|---|---|
| `payment_ledger.py`: 114,356 accounts, 15 events, three center nodes | All 1,584,776 amounts equal the independent script's, after a leader's SIGKILL in the run, a restatement, late changes of occupant, and a restore of the center. The repeated run has no line |
| The same, a run of 92 s | A cancel took a median of 0.428 s and at most 0.584 s (165 cancels), against 0.429 s and 0.532 s before it (30) |
| `LedgerBenchmark DIRECTORY 3000000`, 1 GB of heap, no network | 6M lines in 38 s and 3,694 entries. An entry holds the state for a median of 0.17 ms, 7.7 ms at p99, and at most 345 ms; the cause of that maximum was not examined |

The first run failed one check: 4,482 of 49,500 homes that had opted out immediately before an event were paid for it. In a repetition with three events, all such rows were controls.
The cached survey's stale candidates were checked only when a round selected them. The ledger assumed that a row proves eligibility. At 10,000 devices, where a survey expires sooner, the check held.
A first fix repeated a survey that had a restricted candidate. It delayed the first round by a scan, and missed devices that another event had used, and restrictions that committed after the planning.

**Invariant:** a device has a row only if it has a curtailment period, or a round at or after the event's start found it unrestricted when that round was applied.
The state machine keeps the other candidates in `restricted_candidates`, and the first fix is deleted. This also covers an opt-out between a scheduled event's selection and its start, in both arms.
Rounds sample the restrictions, so a control that opts out between the start and the next round has no row.

At 17092fd0, one run of the whole script on an overloaded machine held every check: 110,000 homes, 15 events, 1,549,729 amounts and 105,256 billing rows, and no amount for an opted-out home.
A run took 86 s, during which a cancel took a median of 0.411 s, against 0.423 s before it. In an earlier attempt, at a load of 300 on 32 cores, the fleet did not connect within 900 s.
