# An event in a long imported row lost shed without a flag

**Found by** a review of the documents. An hourly row is split evenly, so an event that starts or ends in it loses the shed that is spread outside its window.

**Cause.** The shares were stored like measured readings.

**Fix.** They carry a marker in place of the sequence number, which needed no new format of chunks or segments. The store returns the flag `split`, and a row whose window starts or ends with such a
reading is flagged `split_readings`. We rejected crediting the whole row to the window, which would count its rebound, and overlap other events.

The shed was still lost, so rows [now stay whole](../long-rows.md).

**Test.** `ResultMethodTest.flagsAndAuditsARowWhoseWindowEndsInASplitReading`.
