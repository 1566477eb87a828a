# A station with two outlets was curtailed, and its meters were mixed

**Found by** an independent test of the connectors. After a reconnect, 6 of 6 stations of OCPP 2.0.1 were held at 0 A, and 86 Wh of 172 were verified.

**Cause.** Only a transaction's first event names its EVSE. The connector took every other for EVSE 1, and learned of a second outlet only if a message on that connection named it.

**Fix.** Each connection asks: `NumberOfConnectors` in 1.6, and the state of EVSE 2 in 2.0.1. Samples that name no outlet wait for that answer. On a station with several, they count only for a transaction that is known to be the first outlet's.
A profile now names outlet 1, so a station that does not answer keeps its other outlets.

**Cost.** One call per connection. Such a station has no readings for a transaction that began before the connection.

**Test.** `ScriptedChargerTest.neitherCurtailsNorMixesTheMetersOfAStationWhoseEventsNameNoOutlet`.
