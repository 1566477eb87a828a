# `history check` passed late releases

**Found by** the fault audits, and by an independent review of the journal. The check reported no violation for a run in which 5,865 online
devices held a cancelled event for over 60 s.

**Cause.** Four tolerances added up.

| Before | Now |
|---|---|
| A release had only to be sent, and the check looked only at a link's loss and at the end of the run | It must be applied within 60 s of reachability, which is tested at each of the device's rows |
| Two impaired nodes were an outage, also of five voters; so was one, if no fault had named a second node of its site | `run.jsonl` lists the nodes, and an outage is the lack of a connected majority of voters |
| Every restart of any node, and the end of every outage, excused 30 s; a stepped clock impaired its node for good | Only a restarted node is out, until the runner records `server_ready`, or for at most 30 s. Clocks impair no node |
| A moved device was excused while any of its regions was down | Only its present region counts, once that has commanded it |

P5 had a similar gap: it bounded expiries by the latest hard end that an event ever had, so an amend that shortens the event was not enforced.
It now uses the ends that no acknowledged amend has superseded.

**Rejected.** An allowance for loss on the device's link. It would excuse exactly the devices whose releases went to a stale address. A scenario with
very lossy links can therefore fail P4 by chance, and its history shows the lost transmissions.

**Cost.** A restart step polls its nodes until they are ready.

**Tests.** `DevicePromisesTest` (`CancelDelivery`, `Exemption`, `Expiry`) and `ControlPromisesTest.detectsRoundsThatStopWhileThreeOfFiveVotersRun`.
Three of these were expected failures before. One test had asserted that a release which is never applied keeps P6; it now asserts the opposite.
[The simulation](simulation-misses-reverted-fixes.md) has the runs against reverted fixes.
