# A region whose homes were offline kept its share, without a shortfall

**Found by** an independent test of dispatch, on real processes.

**Symptom.** All homes of one region lost their internet, and their curtailments expired. 50 of 75 devices were curtailed, the shortfall read 0,
and the other region had spare capacity.

**Cause.** While the shed was unknown, each round repeated the previous capacity, without a bound. The estimate also took a silent device to be
curtailed until its lease ended, even past its duration limit.

**Fix.** The last capacity holds for one presence timeout, which covers a restart. After that it is at most the expected shed of the curtailments
that have not expired, so the center moves the share as they expire. Setting it to 0 at once was rejected: offline devices stay curtailed for up to
15 minutes, and the other regions would shed their share a second time. For the same reason this needs the
[rebalancing that moves only the excess](rebalancing-drains-region.md).

A lead of the same test was confirmed: with an unknown shed, a lower target released nothing. Such a round now releases reachable devices for the decrease.

**Cost.** The other regions take over 5% of the share while its offline devices still shed it.

**Tests.** `TargetHoldTest.reportsAShortfallOnceTheCurtailmentsOfSilentDevicesHaveExpired` and `releasesReachableDevicesForALowerTargetWhileTheShedIsUnknown`.
