# An offline device was not paid for a gap that it missed

**Found by** reading the limits of [overruns](../overruns.md), and then reproduced on the state machine.

**How it showed.** An amend added a gap while a device was offline. It shed 360 Wh and was paid 120. A version from within the gap paid that shed as an overrun, so the next occurrence took it back.

**Cause.** A pause was excluded for all devices.

**Fix.** The rule of overruns applies at each pause: an interval counts for a device if its replaced and unconfirmed period covers half of it. That ends where the device's own command would have begun its restore window, so a gap that it knew is never settled. Other events divide such an interval as they do an overrun. Markets and premises results use the same code.

**Cost.** As for an overrun, a device whose confirmation alone is lost is settled with its rebound in that time. A market hour has that shed without a commitment for it.

**Wrong guess.** I first left the shares unchanged. `ProgramUsagePropertyTest` then found an interval whose shares summed to 0.87, because another paused event held the rest and did not settle it. That test now also sums the overruns, with which a missed gap can share an interval.

**Tests.** `OverrunPaymentTest.paysAnOfflineDeviceForAGapUntilItConfirms` and `settlesNoRestoreWindowInAGapThatTheDeviceKnows`.
