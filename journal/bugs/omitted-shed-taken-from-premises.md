# A device's shed was taken from a premises figure that omitted it

**Found by** an independent test of payments, after 6960427c. No release has it.

**How it showed.** A home's storage device got a gap 20 s late, and its revenue meter had rows of 60 s. Its cooling program, which is paid from that meter, shed 116 Wh and was paid 98. The home also had `missing_readings`, although every reading was there.

**Cause.** A row [omits a long row](long-row-in-missed-gap.md) of which the home missed the release for less than half, in a pause or an overrun, and did not say so. The ledger subtracted the device's whole shed, and the verifier still expected the omitted intervals.

**Fix.** The ledger subtracts no shed of an interval that the premises row omits by that rule. Rows have `unsettled_intervals`, which are not expected, and `missed_release_sheds`, the shed of each interval of a missed release. The console's proof, which had listed such a long row's shed, now omits it too.

| Option | Verdict |
|---|---|
| Subtract no shed of a missed release | It pays twice where the long row is settled |
| One sum per row for its missed releases | It cannot tell an omitted long row from one that spans the window's end, and has the device's overrun |
| The intervals and their shed | Chosen |

**Cost.** Two columns in manifest format 4, which are empty unless a release was missed. The whole shed is still subtracted if the device changed its home or program in the event, or if one of the two versions has an earlier format.

**Tests.** `MissedReleasePaymentTest`, `UnsettledIntervalsTest` and `proof-intervals.test.js`.
