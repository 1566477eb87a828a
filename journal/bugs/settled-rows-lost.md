# A statement books no correction once the rows of a settled version are lost

**Found by** an independent test of the operator's tools, once, after a restore of a region and of the center.

**How it showed.** The version that a statement had settled was lost with its region. A newer one passed the audit, but the next statement reported `rows_lost` and no adjustment.

**Cause.** An adjustment is the difference between two versions' rows, and `EventSettler` cannot fetch the settled ones.

**Fix.** Each statement has a [ledger](../restored-events.md#after-a-backup) of what it booked.

**Test.** `ResultRecoveryTest`.
