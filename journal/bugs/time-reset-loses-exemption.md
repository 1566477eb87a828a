# A time reset lost a regional exemption

**Found by** an independent test of the operator's procedures.

**Symptom.** A cell restarted 2 h ahead, which ended an exemption that the center had not merged. After `reset-time` and `rebuild`, the
center listed it, and 13 of 20 exempt devices were curtailed.

**Cause.** The rebuild sent only merged restrictions, and a merge sends one to every region but its own.

**Fix.** From format version 4 on, the reset reinstates each restriction of the cell's own audit log whose end is after the right time.
Sending it back at the merge would have left a moment in which the rebuilt cell dispatches without it. Until the reset, a clock that is
ahead still ends timed exemptions: a cell that reaches no other site cannot tell a wrong clock from a long outage.

**Cost.** One pass over the cell's audit log per reset.

**Test.** `TimeResetTest.reinstatesALocalExemptionThatAWrongTimeEnded`.
