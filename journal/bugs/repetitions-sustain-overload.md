# Repetitions kept a node overloaded, and it dropped the requests of devices that awaited a cancel

**Found by** runs of 600,000 devices on 2 cores, which provoked the collapse of a benchmark of 5M.

**How it showed.** Traffic stayed at twice its idle rate a minute after the last cancel, and 9 online devices had no release after 60 s.

**Cause.** The devices' grant followed the configured link and not what a shard could serve. A saturated shard also stopped emptying its socket while only a few curtailed devices asked, so the kernel dropped their requests.

**Fix and cost.** A shard that has been overloaded for 10 s grants one repetition a minute, and it keeps reading for even one such device. The [journal](../overload-collapse.md) has the runs.

**Tests.** `OverloadTest.grantsTheSlowestRepetitionsInALastingOverload` and `keepsReadingAheadForOneDeviceThatAwaitsItsRelease`.
