# A former region kept a device's old meter range

**Found by** an independent test of results.

**How it showed.** After a move, an import set `meter_max_kw=24`. The former region still refused a correction of 12 kW as impossible above 7.2 kW.

**Cause.** Updates went only to the present owner, but a former region judges the readings of its own period by its copy of the record.

**Fix.** From format version 4, an import that changes the range, also through the type or rating, sends the record to every former region and to one that is releasing the device.

**Cost.** Such an import waits for those regions, and is `pending` while one is cut off. A range that an earlier release left behind is replaced at its next change.

**Test.** `CenterRegistryTest.sendsANewMeterRangeToEveryFormerRegion`.

**What failed.** The import first waited only for its own outbox items. An unchanged row adds none, so a repetition was acknowledged while the former region was
still cut off, as an independent test of the fixes showed. It now also waits for a former region with an undelivered change to one of the file's devices (`FormerRegionImportTest`).
