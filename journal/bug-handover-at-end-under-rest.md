# An emergency at the end of an event could not use that event's devices

**Found by** an independent test of the fix for overlapping events.

**Symptom.** Under a program with a rest, an emergency for 170 of 200 devices that started when an event of 97 ended shed 83.

**Cause.** A device is taken without a break or after its rest. The round at the start comes too late for a curtailment that ends then.

**Fix.** The first selection gives the event a lead of 20 s if it could otherwise lose such devices. The round at that begin displaces them as usual.
The earlier event adds no replacements in its last 40 s once it has lost devices, since they would be charged for seconds.

**Rejected.** Counting a gap of a few seconds as no break. The gap could reach 20 s with delivery, and the rest is a promise to the resident.

**Cost.** Up to 20 s of the earlier event's shed count as the later one's ramp-in. The lead is fixed at the first selection, so an end that is amended
to the start in the last 5 minutes does not get it.

**Test.** `TargetHoldTest.handsOverWithoutABreakToAnEmergencyThatStartsAtTheEndUnderAProgramWithARest`.

**Still open.** An independent test showed the same for an emergency whose start is amended to the other event's end: it reported no shortfall until about 10 s before its start, and then had 29 of 50 devices.
`Eligibility.isObtainableFrom` assumes the lead for every event. A fix changes which commands are sent. `TargetHoldTest.handsOverToAnEmergencyWhoseStartIsAmendedToTheEndUnderAProgramWithARest` is expected to fail, with 83 of 170 devices.
