# The deletion of an often replaced OpenADR event stopped every center node

**Found by** an independent test of the clients.

**How it showed.** After 400 amendments of the priority, `DELETE` ended all three center nodes with `OutOfMemoryError` at 512 MB, also after each
restart. After 700 it failed at any heap size.

**Cause.** The entry cancelled each of n identifiers, and each of those selected all its replacements again. The decision held n²/2 records
with up to n `replaced_event_ids` each.

**Fix.** From entry version 4 on, each listed event is cancelled once, and a cancel's decision omits `replaced_event_ids`. An older entry
replays as it did, so a log that already holds such a deletion still needs a larger heap or a restore.

**Cost.** None. The event records themselves still hold n²/2 identifiers.

**Test.** `OpenAdrTableTest.decidesTheDeletionOfAnOftenReplacedEventInLinearSize`.
