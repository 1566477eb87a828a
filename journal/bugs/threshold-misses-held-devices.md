# One dispatcher exceeded the approval threshold

**Found by** an independent test that checked a record of clients' requests.

**How it showed.** Three events with a restore window in a gap curtailed 0.216 MW at a threshold of 0.08. Raising an event to 400 MW was not held, although its restore window overlapped another 400 MW.

**Cause.** The sum ignored windows in gaps, cancel ramps, replaced targets and pending revisions, and checked an amend only up to its end.

**Fix and cost.** See [the bound](../approval-bound.md).

**Test.** `ApprovalThresholdPropertyTest`.
