# An emergency was scheduled by an unchecked clock

**Found by** an independent test of the core. Release 0.2.0 has it too.

**Symptom.** A center node restarted in a partition with a clock 2 h ahead. An emergency that arrived within a second of the link's return was acknowledged as `scheduled`, 7,199 s ahead, and curtailed nothing.

**Cause.** Only a status call checks the clock. The event was dated before its quote, which could succeed first.

**Fix.** If the clock was unchecked and a region has quoted, the node fetches that region's status, and dates and quotes the event again. Answering 503 was rejected, since every node is unchecked just after its start.

An independent test of this fix found the same in OpenADR, whose steps are planned before the quote. That request now gets 503 if the check has moved the time by over a second.

**Cost.** Two more calls, only for such a request.

**Test.** `UncheckedClockTest`, `AmendmentTest.createsNoEventByAClockThatItsQuoteCorrects`.
