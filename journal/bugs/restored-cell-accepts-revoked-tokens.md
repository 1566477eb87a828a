# A restored or empty cell accepts revoked tokens

**Found by** an independent test of backup and restore.

**Symptom.** Between a cell's restore and its rebuild, a token that had been revoked after the backup read medical reasons and the snapshots of both logs. An empty cell accepted every revoked token.

**Cause.** Revocations reach such a cell only with its rebuild, which the reconciliation of exemptions can delay for hours.

**Fix.** Until its rebuild has finished, a cell asks the center about each token (`CellRevocations`). Without the center, a restored cell answers 503. A cell that started empty then serves like any
cut-off one, because a restore of the center must be able to read it. Refusing every request before the rebuild was rejected for the same reason.

**Cost.** One call to the center per request in that state, or a wait of 3 s without it. If the center is lost while a restored cell awaits its rebuild, both must be restored.

**Not fixed.** After a restore of the center, a token from after the backup works and is not listed. Refusing unlisted tokens at the center alone would leave them valid in every region, and
could lock out the only administrator. A fix has to send each issued token to the regions, so that the restore can recover it. That was not attempted.

**Tests.** `RestoredTokensEndToEndTest`, whose first test's steps failed before the fix. Its second, `restoredCenterListsEveryTokenThatItAccepts`, was expected to fail, and has passed since commit 68414561.
