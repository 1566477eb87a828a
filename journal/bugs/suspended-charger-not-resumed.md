# A vehicle never charged again after a cancel

**Found by** an independent test of the connectors, with no fault. Five of five chargers that stay suspended after 0 A, and evaluate their profiles every 2 s, drew nothing 120 s after a cancel.

**Cause.** The connector cleared its resuming profile as soon as that was accepted, after 1 ms, and tried once. A removed charger got no such profile at all.

**Fix.** The profile stays until the charger reports another state, for at most 60 s. `ResumeTracker` repeats it with a growing delay until the charger charges. A removed charger keeps its connection for up to 90 s while it is suspended by our pause.
The profile's limit is the highest that [other limits](../charger-profile-purpose.md) allow. Without a composite schedule, it is sent only if a profile of ours can explain the suspension.

**Remains.** Such a charger that is offline, or whose key is revoked while it is offline, stays suspended until it connects.

**Tests.** `ChargerQuirkTest.holdsTheResumingLimitUntilTheChargerCharges` and `resumesARemovedChargerBeforeItsConnectionCloses`; all 10 cases failed before.
`repeatsALimitThatWasIgnoredAfterAPause` now uses a charger without a composite schedule, since any other is cleared first and never ignores the limit.
