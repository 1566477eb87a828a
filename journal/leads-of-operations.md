# Leads on backup, restore and upgrade

Independent tests left these observations and suspicions untried, or saw them once.

| Lead | Outcome | Evidence |
|---|---|---|
| A restore onto new hosts leaves the other sites with the old addresses | Fixed since | `cluster apply` gives every site the [logged topology](topology.md). |
| The CLI throws against a 0.1.0 center | Fixed | [Entry](bugs/client-fails-on-earlier-center.md) |
| Sites of two releases are not cut off from each other | Fixed | [Entry](bugs/releases-not-cut-off-in-upgrade.md) |
| A removed device is enrolled again under the old secret | Fixed | [Entry](bugs/reenrolled-device-keeps-old-secret.md) |
| After `retire-token`, `token list` shows retired tokens as not revoked | Refuted by the code | They are not revoked: a replay of the creation signs the same claims under the new secret. Showing them as revoked would hide a working token. |
| A recovered event has an empty scope, and its target as its quoted capacity | Fixed | [Entry](bugs/restore-forgets-refusals.md) |
| A restored region shows an event that ran to its end as cancelled, with a hard end before its start | By design | The cell lacks the event's rounds, so it cancels as of the backup. The result's `lost_period` has the planned time. |
| `backup verify` accepts a backup that lacks a log | Fixed | [Entry](bugs/backup-verify-missing-log.md) |
| Center entries of version 1 retain devices | Fixed | `Version1ReplayTest.retainsNoDeviceWhoseAdoptionIsUndeliveredAtARegionalHomeExemption` |
| A restore after that of an older backup drops the outbox | Fixed | [Entry](bugs/second-restore-drops-exemptions.md) |
| A restored log is copied over the old one | Fixed | [Entry](bugs/restored-log-copied-over-old.md) |
| `accept-data-loss` as root is audited at every start | Fixed | [Entry](bugs/offline-action-owned-by-root.md) |
| A damaged AOT cache in a read-only installation is never replaced | Open, by the code | The node skips the cache and starts more slowly. `create-aot-cache` replaces it. |
| A region exited after a minute's pause, once | Open | Two longer pauses did not repeat it, and no log was kept. Not tried again. |
| After a region's restore, its share of a later event falls to 0 | Not reproduced | In one run on real processes, both regions kept 36 kW and 10 devices for 110 s after the rebuild. See the [fix of rebalancing](bugs/rebalancing-drains-region.md). |
| After a region's restore, `device show` omits a moved device's commands in its former region | Open for moves of 0.1.0 | The center has no record of those moves. A rebuilt cell learns every later one: [entry](bugs/rebuilt-cell-forgets-moves.md). |
| An event that a restore lost is left out of `event status`, and stays in `missing_regions` | Fixed | [Entry](bugs/lost-event-has-no-result-yet.md) |
| A device that is imported again after the loss of both sites and `rotate-device` gets another key | By design | No site knows its generation, and the old secret may have leaked. The manual now says that it needs new credentials. |
| An event identifier that is used again is never paid, or blocks the statement | Fixed | [Entry](bugs/reused-event-identifier-blocks-statements.md) |
| Five passes of forwarded readings discard the backup | Fixed | [Entry](bugs/backup-discarded-after-forwarding.md) |
| A disk copy that restarts after a copied center has reached it counts as live | Fixed | It keeps its first start, which precedes that contact: [entry](bugs/disk-copy-credits-twice.md). Not run with a copied center. |
| A pending postponement is dropped by a restore after the earlier start | Fixed | [Entry](bugs/restore-misapplies-pending-event-change.md) |
| The replay of a region's refused home exemption gets 422 | Fixed | [Entry](bugs/refused-home-exemption-replay.md) |
| The recovery record of a `cancel-all` has the scope of every event | Fixed | Two events with 5,000 feeders each gave 128 kB. It now has only their revisions and shares: `RecoveryRecordsTest.copiesTheDecisionOfACancelAllWithoutTheScopesOfItsEvents`. |
| A statement reports no missing result for an event that its only region, once restored, ended before its start | Not a wrong payment, by reading | `EventTable.closeShares` dates that end at the restore, so the event had not started, and its window is empty. `no_result` promises a later adjustment, and is left out as for any event that is cancelled before its start. The region still publishes a version, with the `lost_period`, and the next statement lists it. If such an event had run before a postponement, its payment arrives in the same way, without the notice. |
| Expired certificates, five voters, and going back to 0.1.0 from a backup | Not run | |

## Limits that no fix can remove

| Limit | Argument |
|---|---|
| A backup that is restored as a second reachable deployment can disable the first one's devices | It has the keys and a higher epoch, as the legitimate successor has. A device that refused it would refuse every restore. |
| A rollback of both sites to one moment goes undetected | Their states agree, and equal those after an outage from that moment on. |
| A live region that has restarted, and that neither a device nor a running center has reached, is taken for a disk copy | It has the same files and the same inputs as the copy. The error credits too little and names the period, where the opposite one pays twice. |
| A cell that starts alone with clocks ahead ends its events early | Its inputs are those of a long outage. [Exemptions](bugs/unconfirmed-time-ends-exemptions.md) and [seasons](bugs/unconfirmed-time-starts-season.md) wait for another site. |
