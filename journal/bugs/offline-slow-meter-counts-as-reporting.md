# Telemetry showed a shed while no device was online

**Effect.** After a cancel, the whole fleet was stopped. The shed rose to 65.8 ± 1.6 MW and stayed for five minutes. In another event, 20 ± 69 MW had the quality `good`.

**Cause.** A report was usable for 60 s plus the device's `refresh_s`, also if nothing had been heard since. Devices with `refresh_s` 300 thus "reported" for six minutes, were over a quarter of the treated arm, and stood in for the others. We derived this from the code and the five minutes, and did not repeat the original run. The quality never read the margin.

**Fix.** A device without a connector sends a keepalive every 25 or 50 s whatever its meter does, so it must have been heard within the presence timeout. That holds for selection too. The shed is `uncertain` if its margin exceeds a quarter of both the shed and the target. An unmeasured rebound adds its event's target to that margin, so a 4 kW event no longer marks a large one.

**Tests.** `DeviceReportsTest.requiresKeepalivesOfASlowMeterWithoutAConnector` and `CellShedTest.isUncertainIfItsMarginIsLarge`. `SelectionTest` had expected a quote for devices that were silent for 290 s. Its devices now send keepalives, and 20 that do not must be left out.

**Left.** A connector's devices keep the allowance, since a vendor may report them only that often. A console that showed 2.6 MW nine minutes after a hard end, with one substation silent, was not reproduced.
