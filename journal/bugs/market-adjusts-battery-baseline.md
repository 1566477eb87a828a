# A market adjusted a battery's baseline

**Found by** an independent test of markets and payments.

**How it showed.** Batteries that charged before an event were settled at 54,000 Wh for a true 24,240.

**Cause.** A summed meter had no device type, so the verifier's rule for batteries did not apply.

**Fix.** A member's shape says whether it is a battery. Such groups use `direct_metering`, and stay out of the shared ratio.

**Cost.** Batteries are groups of their own.

**Test.** `MarketBaselineTest.leavesTheBaselineOfABatteryUnadjusted`.
