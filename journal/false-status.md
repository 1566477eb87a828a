# False states in the console and the audit log

**Invariant.** A screen or an audit entry says only what a log has recorded, and says so when it shows a part.

| What was false | Cause | Decision |
|---|---|---|
| After "Stop all" beside a cut-off region, finished events were "Cancel pending" | Every share got the new revision | A share that its region has reported as finished counts as delivered at once |
| A refused result request also had an entry without a refusal | The entry preceded the regions' answers | One entry, after the answers |
| A node with an unchecked clock omitted timed exemptions | It compared their ends with its own clock | It uses the last checked time |
| A proof's ramp had a figure in the row and none in the table; "Missing" marked intervals that the row does not count | The table had its own rules | It follows the verifier's |

The first attempt at the cancel was in the console: treat any event past its hard end as over. A unit test refused that, rightly, since the center only estimates the hard end of a cancel.

For the audit entry, a check call to each region before the entry would keep the entry ahead of the effect. But expired readings are found only during the computation, so the second entry would have remained.
The cost of the chosen order: if the node fails during the computation, a region's version has no audit entry until the request is repeated. Its signed reason still names the principal.
