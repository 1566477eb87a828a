# The approver's review of an amend lacked its author's critical warnings

**Found by** an independent test of the console during a partition.

**Symptom.** Only the author saw that the change stays pending in a cut-off region, or that a region has stopped the event. A whole-fleet event's scope also read only "Region south cancelled locally".

**Cause.** Only the author's dialog rendered those warnings. `formatScope` counted the missing regions as filters.

**Fix.** Both reviews call `renderRegionWarnings`, and the approver's loads the event's status itself, since the top bar follows no event that starts much later. A scope without filters always begins with "Whole fleet".

**Cost.** One read of the status every 2 s while the dialog is open.

**Tests.** `ApprovalTest.warnsTheApproverOfAnAmendThatStaysPendingInARegion`, and "names the whole fleet before the regions that an event lacks" in `text.test.js`.
