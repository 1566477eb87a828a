# A deterministic simulation of the whole system

## Problem

The Spin models check the rules, and the scenarios check real processes under a few faults per run. Neither runs the real
code through the rare orders of events: a round that commits after a cancel, a replay at a center node that is cut off, a
disk that is rolled back during a failover. We wanted 100,000 such runs, each of which replays exactly.

## The center blocks

The state machines, the gateway core and the agent have no threads. The center's reconciler and services, and the region's
RPC service, are blocking code on virtual threads.

| Option | Verdict |
|---|---|
| Write the delivery logic again for the simulation | Not built. It would test a copy, and bug 2 below is in code that the copy would have replaced |
| Rewrite the center as callbacks | Not built. It makes production code harder to read for the sake of a test |
| Real threads that hand over a token | Not built. `CompletableFuture.join` cannot be intercepted, and each switch goes through the kernel |
| Virtual threads whose scheduler is the event queue | Chosen |

With our own scheduler, `join`, locks and gRPC's blocking stubs work unchanged. Production code needed two interfaces:
`TimedWaiter` for waits with a timeout, and `SiteCaller`. The price is one non-public JDK constructor, and one seed at a time
per JVM: if two simulations contended for a lock in a library, a thread would be woken in real time.

## The log

A log that is one shared list cannot lose a committed entry, so it could never show that the restart rule is needed. We
wrote a small Raft instead, which calls the production `RestartRule` and `VoteFilter`. That is how it found bug 4. It is
not Ratis, so each finding in it must be confirmed on Ratis.

## What it found

| # | Seeds | Finding | Fix |
|---|---|---|---|
| 1 | 8 of 6,400 | A region ignored an amend, because the event had been cancelled there. A later cancel from the center raised the region's revision, and a replay of the amend was then reported as effective | The region reports the revision with which the event stopped running |
| 2 | 1 of 6,400 | A center node with old state answered a replay as `pending` after another node had refused it | A replay that looks pending takes a read barrier, or answers `unknown` |
| 3 | 2 of 6,400 | A cell restarted with two clock samples, one of them from a stepped clock, and logged a region time 21 s ahead; in another seed it was 33 minutes ahead | A starting cell waits for every voter that could move the median. The fault audit found and fixed this at the same time |
| 4 | 4 of about 11,000 | Five voters: a restarting voter fenced a term at a minority while its leader was alive. The leader kept its majority, and the fenced voters never caught up. The fence was minutes old, and its Spin model checks only safety | A fenced voter answers with a higher term, so the leader steps down. Without this, the regression test on Ratis timed out after 90 s |

It also showed two false alarms in the history checkers, in 4 of the first 200 seeds. A pending amend is rightly refused when
its event ends first. And a command that arrives expired ends the running curtailment on arrival, which is after its expiry.
Each exception is as narrow as we could make it, and has tests on both sides.

## Our own mistakes

- **Random rounds broke the planner.** They add devices outside the event's candidates, which the planner's index rightly
  cannot hold. Those seeds now never call the planner.
- **A region's 404 is not a refusal.** We recorded it as one, and P10 failed when a replay succeeded. Only the center commits
  its refusals. The simulation now classifies problems with the client's own code.
- **One datagram through an impaired link** made the checkers expect a working link: 3 false P4 alarms in 38,400 seeds.
- **A timer was missing.** The readings sink gained a commit interval while we wrote its driver. The convergence check
  failed at once, in 14 of 40 seeds. The drivers copy each subsystem's wiring, so they must follow its changes.
- **A counter depended on a bug.** "A node's clock disagrees with its cell" was reached only through bug 3, and the coverage
  test failed after the fix. A stopped monotonic clock would reach it, but that also defeats the send window and is outside
  the guarantees, so the counter went.
- **The trace printed the random cell identifier**, so two traces of one seed differed although their histories were equal.

## Cost

The first run of seeds 1 to 100,000 after these fixes had no violation, and neither had two repeats on later builds.
The first took 185 ms of CPU per seed, JIT compilation
included, for 225 simulated seconds on average. The eight virtual machines differed in speed by a factor of up to 2.6. With
16 processes on 8 cores, most processes finished under 100 seeds in their first 170 s, so use one process per core.

A profile is flat: the event queue takes about 11%, and no other method more than 4%. To keep seeds cheap, gateways are polled
every 15 ms only while they have work and otherwise every 100 ms, and only 4% of the seeds outlast a lease. Lease renewals are
therefore among the rarer cases.

The injected bugs share one rewritten copy of the product, with a switch in test code, so that the JIT compiles it once. Their
tests search from seed 1 instead of naming a seed: the first seed that catches the missing restart rule was 15, 36 and 64 on three
builds of one afternoon.

A search can also be long because the checker sees few of a bug's effects. Without the revision check, seeds 1 to 30 had no violation of P3: it judges a round only if that commits more than
the server skew after the response, and most seeds delayed a round by far less. Now 15% of the rounds wait 3 to 10 s during the faults, and seeds 4 and 15 find the bug.
A quarter of a seed's CPU time went to scanning an array of all survey cells in each presence query, which is now a sparse map.

## An exemption that stayed pending

After the speed work, 1 seed of 10,000 did not converge. A region checked an exemption's devices, a move committed, and then
the exemption did. The region answered `pending`, relying on the center to extend the exemption to the device's new region. It
never learns when that has happened, so every replay was `pending` too, with no pending region. The state machine now rejects such
an entry whole, with the status 404 that the same request gets a moment later, and the operator sends it to the device's new region.
After that fix, seeds 1 to 10,000 passed at b19617f, 100,001 to 120,000 at 876ba88, and 1 to 16,000 at e422ba8.
