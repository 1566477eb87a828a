# The upgrade stops a center whose earlier restore kept `center_rolled_back`

**Open.** A regression of [the guard against a rolled-back center](rolled-back-center-acknowledges-requests.md). **Found by** an independent test of that fix.

**Symptom.** The archive had recorded `ROLLBACK_CENTER`, and 44df8a5a restored the center. It ran events, but still showed `center_rolled_back` and held every registry change.
After the upgrade it creates no event, not even an emergency. Another restore, with the new release, clears the flag.

**Cause.** Only the new restore clears the flag, and `RollbackGuard` trusts it.

**Rejected: clearing the flag in `convertVersion5`.** A real rollback is not always detected again. A cell proves it only while its sequence exceeds the center's, and 44df8a5a goes on committing changes while it holds them.
If the archive is as old as the disks, the flag is then the only evidence. Without it the cell would confirm a held exemption as a repetition, and never apply it.

**Rejected: clearing it if the cell has a `restore_epoch`.** A rollback has no time and no audit record, so the state does not show whether it preceded the last restore or followed it.

**Not tried.** The supervisor could log that the flag is stale if the cell has no change from after the last restore. That needs a new entry, and an argument for a cell that is rolled back too.

**Test.** `RolledBackCenterTest.createsAnEventAfterAnEarlierReleasesRestoreThatKeptTheRollback`, expected to fail. It appends the flag to a restored center, and does not run 44df8a5a.
