# A charger that reconnected after its release stayed at 0 A

**Found by** an independent test of the fix for [suspended chargers](suspended-charger-not-resumed.md). Chargers that stay suspended after 0 A, and have no composite schedule, drew nothing 150 s after a cancel if they reconnected 3 s after it.

**Cause.** Only the connection that wrote a pause knew of it. The next one found no profile to clear, and took the suspension for another party's.

**Invariant.** A released charger is resumed whenever an event can explain its suspension, on any connection or process.

**Fix.** The cell's state keeps the identifier of the device's last event, also in a release. If a connection's first directive has one, a suspension before any charging gets the resuming limit.
That waits for the release, because the curtailment's limit would otherwise override a default of 0 A for the whole lease. Memory in the process was rejected: the charger may reconnect to another one.

**Cost.** Such a charger that its own default schedule suspends gets 6 A once per connection, until it reports that it charges.

**Remains,** by reading the code. A release by a move or a rebuild can lack the event's identifier, so a charger that connects only after it is not resumed.

**Tests.** `ChargerQuirkTest.resumesAChargerThatReconnectsAfterItsRelease` and `ForeignLimitsTest.sendsOneResumingLimitAfterAReconnectAndKeepsTheDefault`; all 6 cases failed before.
