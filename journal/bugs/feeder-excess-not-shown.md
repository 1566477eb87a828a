# A feeder exceeded its limit, and no excess was shown

**Found by** the closed loop (`ReturnStudy`), comparing the true peaks with the status.

**How it showed.** Events of 3 and 4 hours showed an excess, as they should. But after 1 to 2 hours, feeders reached up to 197% of their limits with 6,000 devices, and 128% with 60,000, and neither the plan nor the last status had one.

**Cause.** The window allowed for 2.5 standard deviations of random load, but the excess for half of that, and at most the expected rebound. A return of 8 hours has 480 minutes in which to peak. Each later fit of the model also replaced the excesses.

**Fix.** The excess counts the whole allowance, up to four times the expected rebound. After the end it only rises, unless the event is cancelled.

| `field`, 6,000 devices, 1 hour, seeds 1 to 3 | Feeders over their limits | Of those, shown | Shown, but kept |
|---|---|---|---|
| Before | 7 of 9 | 0 | 0 |
| After | 7 of 9 | 7 | 2 |

**Cost.** More events need `confirm`, and a shown excess may not occur: on `physical` with 20,000 devices, two of three feeders show one and keep their limits. The size is still an estimate, since no feeder is measured: 153% was shown for a true 197%.

**Test.** `ControlledReturnTest.showsAnExcessOfTheFeedersWhoseRandomLoadExceedsTheirLimits`.
