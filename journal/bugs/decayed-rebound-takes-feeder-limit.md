# An earlier event took its part of a feeder's limit after its rebound had decayed

**Found by** an independent test of [another fix](scheduled-events-each-get-a-feeders-limit.md).

**How it showed.** An event four hours after a scheduled one got a restore window of 112 minutes instead of 6, and a larger one needed `confirm`.

**Cause.** An event counted with all of its devices for up to 3 hours after its hard end. That had held for selected devices before, and that fix extended it to scheduled ones.

**Invariant.** An event's part, the parts of concurrent events and the remaining rebound of earlier ones add up to at most the limit, unless the division by devices gives it more.

**Fix.** `EarlierReturn` simulates the rebound of an event whose devices have all returned before this one ends, by device type, as if each had been curtailed throughout. This event gets the rest of the limit, or its former part if that is larger.
A shorter fixed horizon was rejected: at a load of 80% of the rated power, the model still has much of the rebound after 2 hours.

| `field`, 12,000 devices, a 1-hour event with a window of 2 hours: minutes after the hard end | 10 | 30 | 60 | 90 | 120 | 160 |
|---|---|---|---|---|---|---|
| True rebound of a mean feeder, kW | 370 | 308 | 190 | 98 | 23 | 10 |
| Default model, kW | 318 | 281 | 236 | 185 | 134 | 75 |

With a window of 6 minutes the truth was up to 1.42 times the model, so the margin is 1.5.

In the closed loop, with one seed, an event followed one of three times its size, under 1.5 times the limit that it needs alone:

| Hours between the ends | 1.5 | 3 | 4 |
|---|---|---|---|
| `physical`: window in minutes, and true peak of the limit | 120, 72% | 120, 46% | 6, 55% |
| `field` | 120, 103% with a shown excess | 120, 73% | 120, 63% |

**Cost.** With feeder limits, a plan simulates each such event that has devices on a limited feeder. The default model's tail is too long, so the window can still be longer than needed, as on `field`.
A device type that the later event cannot select has no forecast in its plan, and keeps the division by devices.

**Tests.** `FeederShareTest.leavesALimitToAnEventThatEndsAfterTheReboundOfAnotherHasDecayed` failed without the fix. `dividesALimitWithAnEarlierEventThatStillRebounds` covers the overlap.
