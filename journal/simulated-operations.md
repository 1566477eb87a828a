# Simulating every operator operation

## Problem

16,000 seeds passed, yet P3, P4, P6, P7 and P8 all broke where two features met. The simulation drew six kinds of request, and
ran its own copies of the round scheduler, the clock sampler and the readings timers.

## What runs

| Option | Verdict |
|---|---|
| Add a driver for each further subsystem | Not built. The copies had drifted already: the commit interval was 200 ms against 500 ms, and clocks were sampled half as often |
| Start each node's own wiring, and call its routes | Chosen. It needed four interfaces: `NodeRuntime`, `NodeChannels`, `RegionAdapters` and `Exchange` |

Tasks that were added later, such as the meter survey, then ran in the simulation with no change to it.

The price is time: about 0.5 s per seed in a warm JVM, against 0.26 s, and one to three minutes of compilation per process. The
verifier's calendar took a quarter of that, until it got a shortcut for zones with a fixed offset. The profile is now flat.

## The model

Searching for a linearization would be exponential in the pending requests, and a partition leaves dozens pending. The model
instead keeps each request's interval from its first send to its commit, and computes what must hold in every order and what may
hold in some. A lost site voids the responses that the docs allow it to lose. The model reads no server state; the operator does,
to learn which local actions a lost cell had passed on.

Each of these allowances was added after a seed failed:

| First version | Why it was wrong |
|---|---|
| A device is exempt once the import into an exempt home is acknowledged | Only an exemption waits for curtailments in transit. The model allows 12.3 s |
| A redirect always follows a release | A rebuilt cell can number no release for a device that has left. The destination releases it |
| A removed device can always upload | A cell that was rebuilt empty does not know when the device was removed, and defers its readings until it is enrolled again |
| A cancel's hard end is near the true time | The center takes it from its own clocks, one of which may be an hour ahead |
| An interval counts in some event's window | It can belong to another event's ramp. Counting ramps also made the check for double credit stricter |
| An interval that a device spent curtailed counts for some event | An offline device obeys event A while B takes it over and ends. By the documented rule the later intervals are B's rebound, so this real shed is paid to nobody (2 of 27,000 seeds) |

A paused sender is one delayed request, not a stopped process. Pausing a whole node at a random time rarely hits the
microseconds between reading the state and writing the request.

## Reverted fixes

Each patch in `simulator/reverts` ran at 767c498 from seed 1 and from seed 601 until a seed failed. Those that 1,200 seeds did not
find ran in six more ranges. No schedule was written for any fault, and every failing seed passes without its patch.

| Patch | Seeds needed, per range | First violation |
|---|---|---|
| `hard-end-after-cancel` | 1, 1 | Hard end |
| `concurrent-imports` | 2, 5 | Attributes |
| `home-coverage-retained` | 7, 3 | P6 |
| `replaced-unit-opt-out` | 10, 2 | Convergence |
| `openadr-replacement` | 2, 19 | P4 |
| `hard-end-after-regional-cancel` | 27, 22 | Hard end |
| `regional-removal` | 83, 3 | P6 |
| `release-before-redirect` | 107, 35 | P4 |
| `removed-device-exemption` | 23, 126 | P6 |
| `paused-center-revives-event` (all three defences) | 5, 159 | P4 |
| `refused-extension` | 140, 31 | End |
| `regional-version-reused` | 7, over 600 | P8 |
| `imports-in-commit-order` | 511, over 600 | P6 |
| `key-reused-after-rebuild` | 5 finds in 2,714 | P6 |
| `double-credit-after-restore` | 1 find in 4,579 | P7 |

**Seven were not found** in 4,600 to 5,100 seeds each. The reasons are our guesses, not measurements:

| Patch | What it needs |
|---|---|
| `closed-events-at-rebuild` | Two other defences hide it, except after two losses |
| `coverage-after-center-restore`, `removal-after-rebuild-and-restore`, `stale-home-in-restored-cell` | Four or five steps in order, on one device, around one backup |
| `double-credit-after-rebuild` | A result that is read before the loss, and the same readings again after it |
| `revoked-key-in-former-region` | A device with unsent readings that is offline through a move and a rotation |
| `removed-device-readings` | An outage of over a minute across a removal. The last 3,900 seeds ran at 7099614, where re-enrollment waits for the device's return |

The first workload found 10 of the 22 in 300 seeds. We then added readings imports, one busy device and early `pending` answers in
some seeds, and required a release before every redirect instead of only after a cancel. We did not measure these separately.

## The cost of a seed

A seed takes about 3 CPU seconds on a loaded machine, and each JVM first spends about 150 s in its compiler. We looked for a gain of several times at 44df8a5a, and found none.

| Guess | Finding |
|---|---|
| Files, `fsync` and key generation | The files are in memory. Signatures and the archive's cipher take 4% |
| The collector | 6% |
| Huge pages | 250 instead of 266 CPU seconds for 40 seeds, in one run |
| One hot spot | The largest are the check of `device show` at 9%, the standing survey at 7%, and applying entries at 7%. Interface calls take 10%, across all code |

A seed runs dozens of periodic tasks on each of 9 to 15 nodes for 250 simulated seconds. Only fewer nodes, polls or checks would cost much less, and each would weaken it. Give each process thousands of seeds.

## Sweeps

| Commit | Seeds finished | Failed |
|---|---:|---:|
| b80e372 | 13,500 | 63 |
| 66ee74a | 16,200 | 4 |
| f3850a0 | 26,800 | 7 |
| 7099614 | 83,000 | 12, and about 30 hung |
| 2b08828 | 99,800 | 3 |
| b6cb292 | 100,000 | 0 |

The last run repeats the range whose failures we had just fixed, so it is no independent sample. Most late faults needed two site
losses with no backup between them. The restore infers the center's state from what the cells happen to hold, and we expect the next fault there.

After the redesigns, with new seeds from 7000000 in ranges that were cut short. The targets of 50,000 passing seeds, and of 20,000 on the final code, are **missed**: the machine was shared, and [seeds fail](bugs/open-seeds.md).

| Commit | Seeds finished | Failed |
|---|---:|---:|
| 44df8a5a | 5,000 | 3, and one by the sweep's heap limit |
| 6fa97fcb | 1,092 | 1 |
| 16e3111c | 1,820 | 0 |
| 923000f0 | 11,415 | 5 |

That run covered 271 simulated days, and took about 15 minutes in up to 176 processes on 8-core virtual machines.

| Case | Occurrences | Seeds |
|---|---:|---:|
| Two nodes believe that they lead | 171,364 | 61,654 |
| A disk loses committed entries | 269,231 | 61,068 |
| A last entry is torn | 122,338 | 49,247 |
| A sender pauses | 1,595,226 | 71,552 |
| A round commits after its event's cancel or end | 57,026 | 30,831 |
| A curtailed device is exempted | 115,919 | 54,803 |
| A curtailed device is moved | 107,474 | 48,089 |
| An import sets a home | 219,846 | 53,407 |
| An OpenADR event changes | 33,826 | 14,848 |
| A cell is rebuilt empty | 34,612 | 25,032 |
| A cell is restored | 14,852 | 12,423 |
| The center is restored | 14,299 | 11,692 |
| A result version is checked (P8) | 5,415,450 | 49,766 |
