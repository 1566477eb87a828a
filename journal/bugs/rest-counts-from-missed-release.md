# An offline device's rest began before its curtailment had ended

**Found by** an independent test of dispatch, with random events and outages on real processes.

**Symptom.** Under `min_rest_s=25`, devices were curtailed again after 12 to 22 s. Two of six cases had no explanation, since the links' history was not kept.

**Cause.** The rest counted from the entry of the release. Two more runs, with that history, gave four short rests, all of a device that was offline at its release:

| Rest | The device's curtailment ended |
|---|---|
| 18 s, 20 s | When it returned and got the release |
| 13 s, 13 s | By itself, after the release and before it returned |

The second kind looks like a punctual end unless the links are known. The two original cases could not be examined again.

**Fix.** A release starts the rest 15 minutes later, when the longest lease has ended. Each second, the leader commits which devices under a program with a rest have
confirmed their release, and their rest starts then. So a lost leader or a stopped cell can only lengthen a rest. A move carries the delay.
The first version delayed the rest of every device, but recorded confirmations only under programs with a rest. An independent test showed that a rest which was added later
then counted from that change. Only devices whose program has a rest at the release now get the delay.

**Rejected.** Raising the time of the release itself, which also decides whose readings they are. Committing only late confirmations, which a new leader cannot tell from prompt ones.

**Cost.** The rest of an online device is about a second longer. That of an offline one is up to 15 minutes longer, also if its curtailment ended on time.
A column of 2 bytes per device, and under a program with a rest, one scan of it each second and an entry in each second with a confirmation. Not timed.

**Test.** `OfflineUsageTest`, and `ProgramUsagePropertyTest.devicesStayWithinTheirLimitsThroughOutages`. The property test had no outages before. With them it found
[a lost charge](stale-waiver-cancels-charge.md) and [open cases](late-command-exceeds-limit.md).
