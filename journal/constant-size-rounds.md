# A round's entry that does not grow with the region

## Problem

A first round listed its strata, holdout and additions: 0.5 to 0.7 bytes per device of the region, sent to every node. With 5M devices
and 19 followers that fills the leader's link of 1 Gbit/s for 0.4-0.55 s. Selection also read each device's last report on the leader, which
no longer has them.

## Options

| Option | Verdict |
|---|---|
| Select at apply from the live registry and presence | Not built. Any opt-out between proposal and apply changes the result, so a checksum would fail, or have to be skipped, exactly under load. Every node would also scan the registry first: 250-400 ms at 5M |
| Commit the whole survey in the background | Not built. Every large event changes the usage classes and the holdout key, so 2 MB would follow each, and an emergency in that time would carry them |
| Relay the entry through a tree | Not built. It changes Raft's replication, and still grows |
| **Derive from an immutable, versioned table, and list the corrections** | Chosen |

The planner still produces explicit sets. `RoundCompactor` fits one boundary per stratum and pool, derives what a replica will derive, and stores
the symmetric difference. `RoundExpander` reverses that. Late strata, overlapping events, the holdouts and verification therefore see the same sets as
before, and the table's age affects only bytes. The inputs are the table version that the entry names and the event as of its previous round. Both
are immutable, so no race can cause a mismatch.

**A mismatch stops the node.** Rejecting the round looked gentler, but only the diverged node would reject it, and it would go on serving
another state (`BUG_MISMATCH_ONLY_REJECTS` in `model/selection.pml`). The price: if the leader's memory is the corrupt one, its followers all stop at that entry, and
the cell needs a restore.

An independent review kept that rule. A node cannot tell its own corruption from the proposer's, so no rejection is deterministic. Rejecting only on replay after a
restart fails too, since a snapshot preserves corrupt memory. But a defect of the compactor would have stopped every node, with all states intact. The leader therefore
expands its entry before proposing it, and commits the listed form after a failure. That adds 61-74 ms at 5M devices (six events on a busy machine, on which the apply took 130-165 ms), which the
tables below omit. No such defect is known: 1,500 random plans came back exactly, on a replica whose bitmaps had other containers (`RoundExpansionTest` runs 60).

The Fisher-Yates order had to go, since a position in it depends on every member. [We had rejected a hash threshold](dispatch-selection.md) because its counts are
binomial. That was wrong: sorting only the ranks within five standard deviations of the expected boundary gives exact counts in one pass.

## Steps at 5M devices

`FirstRoundBenchmark 5000000` selects 1.2-1.3M devices. Milliseconds on one thread of a busy 32-core machine, as ranges over events after the first.

| Step | Listed | First version (36635a34) | Now | Change | Floor, estimated |
|---|---|---|---|---|---|
| Entry | 3.2-3.6 MB | 0.7-1.2 kB | 0.7-1.2 kB | 8 or 16 strata; the same at 1.8M | |
| Survey, in the background | 494-864 | 339-436 | 246-304 | It reads no observations. Eligibility collects the few devices that fail | |
| Quote | 16-25 | 16-29 | 3-5 | Held-out devices are counted by lookup, not by merging arrays | 1 |
| Plan | 62-75 | 60-84 | 27-31 | Marks in one bit array gave 37-60; the counting gave the rest | 8: one hash pass at 1.5 ns |
| Compact | | 57-74 | 52-85 | | 20: two passes and the cells |
| Apply | 41-102 | 75-96 | 68-98 | | 30: the same, and 1.3M shadows |

**The first event** took 218 and 257 ms from quote to apply after the synthetic warm-up, whose 40,000 devices fill one bitmap container. After one dry round on
the region's own data it took 166 and 170 ms.

## With replication

Five replicas in one JVM with TLS and fsync, on the loopback interface of a quiet 32-core machine, with synthetic reports and no center or gateway.
A throwaway driver timed from the quote until every replica had applied the round, and checked that all selected the same devices. Three alternating runs of four
events, 39bdb798 against 0f59447e; median (range) in milliseconds.

| Devices | Event | Listed | Derived | Listed entry at 1 Gbit/s, computed |
|---|---|---|---|---|
| 1.8M | First | 181 (150-237) | 146 (138-155) | +42 for 4 followers |
| | Later | 107 (78-133) | 127 (113-174) | |
| | Cancel | 32 (26-42) | 30 (24-43) | |
| 5M | First | 274 (262-295) | 268 (263-285) | +116 for 4 followers, +550 for 19 |
| | Later | 235 (192-341) | 245 (222-281) | |
| | Cancel | 72 (52-85) | 60 (54-84) | |

**Without a slow link the derived entry gains nothing**, and a later event at 1.8M loses 20 ms. We had expected selection at apply to cost 9-18 ms, which
is one hash pass. There are five: one to plan, and two each (holdout and additions) to compact and to expand. The gain is the last column, and a time that
no longer depends on the number of nodes. It has not been measured on separate machines. Not built: caching the survey's half of the compaction with the survey
(about 28 ms at 5M), and a 32-bit hash that the compiler could vectorize.

## The background

Reindexing a block costs each node about 3 ms. The first version reindexed any block with 16 changed devices, which a running event exceeds in every round.
We computed that a restart after four hours of an event would replay 170 s of that. Changes that concern only the events' bitmaps now have their own field, which scans
no registry, and tolerances of 64 and 256 devices per block.

## What it changed, and what failed

- Power is committed per type and size for the whole region, so a feeder's first round no longer sees that feeder's own load. Feedback corrects it from the second round.
- After a restart the committed presence survived, but the first, empty power report replaced the committed power, which would have quoted no capacity. We found it by reading.
  A cell without reports now keeps its value.
- Two closed-loop tests failed with the new order. Both also failed on the old code with other seeds (1 of 4, and 3 of 6). One left a region almost exactly its share, and now takes 65% of its
  devices instead of 55%. The other expected twice the load to need twice the devices, although later ones yield less; it now compares their controllable power.
  The review restored the 55% case, in which the share rightly stays at 75% of the capacity, and tightened the other two limits. It also found that the shed after a transfer of share
  is 2.2-5.1% above the target in six runs of seeds 1 to 4, so the limit of 3% holds only for some seeds.
