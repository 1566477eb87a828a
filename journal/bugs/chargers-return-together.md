# An outage of the cell, or a reconnect in a ramp, returned all chargers at once

**Found by** an independent test of the connectors. With the cell paused, all 17 chargers of OCPP 1.6 returned within 2 s, ten minutes before their leases ended. After a connector's kill in a ramp of 150 kW a minute, 670 kW returned in 20 s.

**Cause.** The connector cleared a profile whenever it was in doubt. A sample that the cell could not store held up the later ones, whose age revoked the clock's verification. A new connection did not know what the charger held.

**Invariant.** A profile is cleared early only for a directive that needs it, or on proof of a wrong clock.

**Fix.** An unverified clock still permits no write, but the held profile stays. Ages that our own timeouts cause do not count as a slow clock.
After a reconnect in a ramp, the connector writes nothing, since a write could start a curtailment after the cancel. It clears at the charger's time in the ramp, or as soon as the power shows that there is no limit, and confirms only then.

**Cost.** A clock that steps back is proven wrong only after three samples. A charger that reconnects in a ramp and goes offline again returns at the end of whichever profile it holds.

**Tests.** `ChargerSessionTest.keepsTheProfileWhileAnOutageOfTheCellLeavesTheClockUnverified` and `continuesACancelsRampAfterAReconnect`.
