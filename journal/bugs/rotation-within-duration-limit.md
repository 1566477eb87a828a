# An event that ended before the duration limit lost its shed to the rotation

**Found by** an independent test of the dispatch fixes.

**How it showed.** An emergency of 200 s took 50 of 60 devices under a limit of 205 s. It held 47, 33, 20 and 12 of them at 35, 25, 15 and 5 s before its end.
In the closed loop, an event of 540 s under a limit of 600 s ended with 588 of 1,389 devices, and its preview was 37% too low.

**Cause.** Rounds released every device in the last quarter of its limit, whether or not the event would last until then. The preview assumed the same.

**Fix.** `RotationSchedule` takes the event's end into account, for rounds and previews.

- A device whose restore time is within its limit is not rotated.
- The others leave over the time by which the hard end exceeds the limit, at least 10 rounds and at most the former window.
- After an extension, the overdue devices are spread over the time until their limit. Before, 801 of 1,389 left within 10 s.

The expiry of each command enforces the limit, as before.

**Cost.** An event as long as the limit still replaces its devices just before its end, because they would otherwise all return at the limit.
An extension in the last seconds before the limit leaves no time for a gradual rotation.

**Refuted.** The test also reported a preview of 0.058 MW for 0.194 MW of water heaters. That is their default response of 0.3, and is the same for an event of half the limit.

**Tests.** The four of `RotationTest` failed without the fix.
