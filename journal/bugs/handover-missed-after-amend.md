# An amend made an emergency miss its handover

**Found by** an independent test of [the handover](handover-at-end-under-rest.md), on real processes.

**Symptom.** Under a program with a rest, the start of an emergency that had selected devices was amended to another event's end. It showed no shortfall
until about 10 s before its start, and then had 29 of 50 devices. Amending the other event's end to its start did the same.

**Cause.** The lead of 20 s was decided at the first selection only, while eligibility assumed it for every event.

**Fix.** Each round before the begin decides it again. A round that raises the lead sends the earlier begin to the devices that are already assigned, as an
amend does, and so also moves their duration limits. The event keeps that round's log index and the lead before it, so the begin of each command and the
results as of an earlier index stay exact.

**Rejected.** Deciding it when the amend is applied, which misses a change of the other event. A lead of 20 s for every event under a program with a rest,
which curtails most homes early for nothing.

**Cost.** Each round before the begin scans the devices of other events, while the lead is under 20 s. Not timed.

**Test.** `TargetHoldTest.handsOverToAnEmergencyAfterAnAmendMakesItsStartTheEndUnderAProgramWithARest`.
