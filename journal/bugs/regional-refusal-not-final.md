# A region's refusal was not final for its key

**Found by** an independent test of the request history. A cancel at a region's own API got 404 for an event that had not arrived yet. Its replay under the same key then cancelled the event.

**Cause.** The region checked the subject before it proposed an entry, and logged nothing for a refusal. Exemptions and their removals had the same mistake.

**Fix.** The region commits a `RefusedAction` in the action's place, with a hash of the request. The first entry with a key decides, so two nodes that get the same request agree.
The center's audit log lists the refusal. We did not store the refused request itself, because every reader of the local log would then have had to skip it.

**Cost.** One log entry and one audit record for each 404 of a change, as at the center.

**Tests.** `OperatorEndToEndTest.refusesTheReplayOfACancelThatARegionHasRefused`, which failed before, and `LocalExemptionKeyTest.keepsARefusalFinalForItsKey`.
