# A statement books no correction once the rows of a settled version are lost (open)

**Found by** an independent test of the operator's tools, once, after a restore of a region and of the center.

**How it showed.** The version that a statement had settled was lost with its region. A newer one passed the audit, but the next statement reported `rows_lost` and no adjustment.

**Cause.** An adjustment is the difference between two versions' rows, and `EventSettler` cannot fetch the settled ones.

**No fix was built.** It would have to rebuild each home's settled amount from the files of all earlier statements, and a statement is given only the previous one.

**Test.** None. An attempt in `ResultRecoveryTest` did not reach the statement: its restored region lacked the readings, and refused a newer version.
