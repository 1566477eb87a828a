# The simulation's models excused real bugs

**Found by** an independent review of the documents and their history. Several exceptions had been added after a seed failed, and restated what the product did.

## Removed with the fix of their bug

| Exception | Bug |
|---|---|
| A curtailed interval need not count, if another event may own it as rebound | [Unpaid shed](displaced-offline-device-unpaid.md) |
| Curtailments for 12.3 s after an import into an exempt home | [Early acknowledgement](import-into-exempt-home.md) |
| Amends may be lost after a rebuild and a restore | [Reverted events](restore-reverts-past-events.md) |
| A moved device of a rebuilt region: readings in the wrong store, a redirect without a release, no uploads after a removal | The center now keeps every move |
| No hard end is checked after a clock step at the center | The hard end now comes from the region |

## Removed or narrowed in a review of all the others

| Before | Now | What then failed |
|---|---|---|
| No check of credit or of missing readings for a device that ever moved, or whose region was ever rebuilt | Only intervals that began before a rebuild are exempt from the credit checks | Nothing |
| A moved device's reading from before a rebuild may be lost, also if it was acknowledged afterwards | Only if it was acknowledged before | One seed in 100; see the last row below |
| A correction of such a device need never take effect | Only for intervals before a rebuild | Nothing |
| Any end is possible once a cancel has named the event, even a refused one | The end is a requested one, or earlier after a cancel | [A bug of the restore](restore-takes-ignored-revision.md) |
| A gap in a chain of versions needs no predecessor's hash | Only at a site that was lost | Nothing |
| A pending cancel promises nothing once the center is lost | It holds in the regions that it has reached | Nothing |
| An exemption may end 2 s early | 1 s, the protocol's error of region time | Nothing |
| An import with status 503 may take effect at any later time | Not if the node had not caught up | Nothing. The first import often met a starting node, and no later home of its devices was then certain, so P6 was not checked for them |
| The [history checkers' tolerances](history-check-passes-late-release.md) | | Nothing |

## What remains, and why

| Exception | Condition |
|---|---|
| A lost cell's unmerged local actions, readings, command history and versions; a lost center's other pending requests and versions | [After a lost site](../../docs/reference/guarantees.md#after-a-lost-site). `pending` promises only the effective regions. This is wider than that for a pending amend that one region has applied. |
| A reading counts as stored up to 40 s before its acknowledgement arrives | The longest delay of a simulated link |
| No progress on an impaired link, or without a quorum | The conditions of P4 and P9. Convergence after the faults is checked without exception. |
| A command that arrives expired ends the running curtailment at its arrival | P5 refers to the newest command that the device has received |
| A late stratum's readings count from its start | [Documented](../../docs/internals/dispatch.md#selection); the start cannot follow the device's first command |
| A moved or removed device's reading need not be in a store when it is acknowledged | It may be in an outbox. It must be in its owner's store at the end. |
| `CoverageHistoryTest` expects no new coverage from an exemption that a region has removed | The removal also ends it for those devices' homes. Other regions' devices keep their expectation, and `ExemptionModel` checks each device. |
| A settled version lacks a later reading | Only if its rows were read before the loss of its region, and the replacement does not list it. It [stays the newest](../../docs/tasks/backup.md). |

The first attempt also removed the exception for the outbox of a removed device. Four of 300 seeds failed. The one that we traced was of a device that had been removed and enrolled again, and we restored that part.

One more exception, for the stay of a re-enrolled device, went with [its bug](rebuild-leaves-time-without-owner.md).
