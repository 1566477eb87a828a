# The center's audit log lacked the reason of a region's action

**Found by** an independent test of the console, for an exemption. A cancel had the same gap.

**Cause.** The merge wrote only the identifiers into `detail`.

**Fix.** From entry version 4, `detail` ends with ` reason=` and the reason. Roles that may not read an exemption's reason already get an empty `detail`. Earlier records are hashed, and stay as they are.

It costs nothing.

**Test.** `ConsoleStateTest.listsTheReasonOfARegionalExemptionInTheCentersAuditLog`, which failed before.
