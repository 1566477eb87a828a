# An emergency at the end of an event could not use that event's devices

**Found by** an independent test of the fix for overlapping events.

**Symptom.** Under a program with a rest, an emergency for 170 of 200 devices that started when an event of 97 ended shed 83.

**Cause.** A device is taken without a break or after its rest. The round at the start comes too late for a curtailment that ends then.

**Fix.** The first selection gives the event a lead of 20 s if it could otherwise lose such devices. The round at that begin displaces them as usual.
The earlier event adds no replacements in its last 40 s once it has lost devices, since they would be charged for seconds.

**Rejected.** Counting a gap of a few seconds as no break. The gap could reach 20 s with delivery, and the rest is a promise to the resident.

**Cost.** Up to 20 s of the earlier event's shed count as the later one's ramp-in.

**Test.** `TargetHoldTest.handsOverWithoutABreakToAnEmergencyThatStartsAtTheEndUnderAProgramWithARest`.

The first fix [missed amends](handover-missed-after-amend.md).
