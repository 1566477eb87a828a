# A rebuilt cell never settled an event that resumed in it

**Found by** an independent test of recovery.

**Symptom.** An event with steps had a provisional result in a gap. Its region was rebuilt empty, and the event resumed there. The homes that it then curtailed were never paid.

**Cause.** A cell refused every version of an event whose listed version it had lost, so that a version without the lost readings could not replace it. That also refused the occurrences that only the new cell knew.

**Fix.** The cell publishes if its whole window follows the lost version, and the center lists that. The two versions share no interval, so statements and payments add the new one to what they settled for the lost one.

**Cost.** The newest version's total has only the later occurrences. What was not booked before the loss is an omission for good. So is the earlier part of a home with devices in several regions, which the ledger does not divide by region.
A cell that is restored from a backup, has a part of the earlier occurrence, and lacks the listed version still refuses.

**Wrong guess.** I first recognized such a version by its `lost_period`. An amend can move the planned start past the rebuild, and then there is none.

**Test.** `ResultRecoveryTest.addsTheOccurrenceAfterARebuildToTheSettledLostVersion` and `PaymentRunTest.addsTheOccurrenceAfterARebuildToTheBookedOne`.
