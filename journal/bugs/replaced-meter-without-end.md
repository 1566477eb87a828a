# A replaced meter without an end leaves its home unmeasured (open)

**Found by** reading the manual, and then reproduced on the premises store.

**How it shows.** A meter file starts a new meter in a home, and does not end the old one. From then on the home's energy is missing. A run lists the home as unmeasured, and a row that ends the old period restores its energy.

**Cause.** A home's energy is the sum of its meters, and is missing if one of them is.

**Attempt.** A meter counted as ended at the start of a later meter of its home, if it had no reading from that time on. That measured the home.
But a second meter whose file arrives first has exactly the same inputs. Such a home was measured at 70 Wh for a true 570, and an event would have paid the difference as shed. Missing energy is the smaller error, so the change was dropped.

No rule on the stored readings can separate the two. A meter file would have to say whether a meter is added or replaced, which its column `end` does.

**Tests.** `PremisesStoreTest.measuresAHomeWhoseReplacedMeterHasNoEnd` is expected to fail. `measuresAHomeWithASecondMeterOnlyOnceBothHaveReadings` failed with the attempt.
