# Telemetry counted curtailed devices as available

**Found by** an independent test of dispatch.

**How it showed.** While an ordinary event curtailed 36 of 80 devices, `available` exceeded the region's load. A grid operator that added it to `shed` counted those devices twice.

**Cause.** It was the capacity of an emergency, which can displace them.

**Fix.** It leaves out the devices of running events, at the cost of a second quote per survey during an event. An emergency's target still counts what it displaces, so one that asks for `available` alone may lower the load by less.

**Test.** `RegionTelemetryTest.countsNoCurtailedDeviceAsAvailable`.
