# A briefly missed gap settled a long row's rebound

**Found by** an independent test of payments, after 552a4158. No release has it.

**How it showed.** A device got an amend's gap 6 s late. Its revenue meter had one row for the gap, with all of the rebound. A home that shed 39 Wh before the gap was paid 9.

**Cause.** The [missed intervals](missed-gap-unpaid.md) were not excluded, and one such interval gave the event a long row. The rule of half a row applied only at the window's end.

**Fix.** A row between two occurrences is excluded unless the device missed the pause for half of it. The audit and `results proof` use the same rule.

**Cost.** The shed in a shorter part of a row is unpaid, as in an overrun. Two rows are still settled after any missed interval: one that another event shares, so that the shares sum to one, and one in a pause of an event with one occurrence, whose manifest lists no occurrences.

**Test.** `OverrunPaymentTest.settlesALongRowInAGapOnlyIfTheDeviceMissedHalfOfIt`.
