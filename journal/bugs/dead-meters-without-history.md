# Dead meters without history nearly doubled the shed

**Found by** the closed loop, with half of the thermostats reporting 0 W.

**Symptom.** The event shed 181% of its target and reported 100%, with a margin of 3%. The alarm came after 30 minutes.

**Cause.** A curtailed thermostat with a dead meter sheds, but reports the same as before. Only a day of readings excluded it.

**Fix.** Reports cannot tell such a thermostat from one that is switched off, so no correction of the estimate is right for both. But neither should be
selected. A thermostat without history that connects idle, while most of the region's are idle, is committed as disqualified until it reports running.
It then joins as any late device does, in both arms alike.

| Closed loop, 50,000 devices | Peak | Mean error from minute 10 |
|---|---|---|
| `half-zero`, before (seed 1) | 188.0% | +77.2% |
| `half-zero`, after (seed 41, not used in development) | 103.7% | -1.4% |
| `half-zero`, after (seed 42, 200,000 devices) | 101.4% | -0.7% |

On seed 41, `field` and `all-zero` gave the same figures before and after. The earlier run of `all-zero` had 1M devices, a peak of 109.3%, and 33% of its minutes within 2%.

**Tried.** Excluding every thermostat until it has run, whatever the others do. That gave a peak of 104.6%, but on a healthy fleet it deepened the dip after a
decrease from 98.9% to 95.3% (one seed). So the rule applies only where most are idle.

**Meters that fail after connecting.** The rule now also applies at each full scan at which most thermostats are idle, one runs, and no open event has selected a device.
With 20,000 devices and seeds 1 and 2, the true shed in minute 10 fell from 180% and 189% to 95% and 96%. `physical` gave the same figures as before, and on a day of 29 °C the same quote.
It must not apply during an event, where it would leave only the running controls to be selected, and so bias both arms.

**What remains.** Meters that fail during an event, and dead meters too few to make most thermostats idle, still hide shed until a day of readings
exists. The [margin](live-interval-too-narrow.md) now includes that shed.

**Cost.** On its first day, a region in which most thermostats are idle counts them as candidates only once they have run. A region in which none has ever
run shows a low capacity instead of the alarm `no_reported_load`.

**Test.** `FieldControlTest.holdsTargetWithDeadMetersAndNoHistory` and `holdsTargetWithMetersThatFailAfterConnectingAndNoHistory`. `holdsTargetWithMetersThatFailDuringTheEventAndNoHistory` is expected to fail. In the test of the alarm `dead_meters`, they fail after the first round.
