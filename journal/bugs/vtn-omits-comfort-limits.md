# Comfort limits do not reach an OpenADR vendor's homes

**Found by** a review of the known issues.

**Symptom.** A thermostat with an enrolled maximum was curtailed by an event without it.

**Cause.** OpenADR has no payload for a comfort limit, and the server dropped it.

**Fix.** An event has the private payload `COMFORT_LIMIT`. A VEN may ignore an unknown payload, so a device with a limit is excluded unless the connector has `enforces_comfort_limits: true`.

**Cost.** Until the vendor agrees, those devices shed nothing.

**Test.** `VtnAdapterTest.servesAComfortLimitOnlyToAVendorThatEnforcesIt`.
