# A change of type kept the old type's limits

**Found by** an independent test of dispatch.

**How it showed.** A file with only the required columns corrected `device_type`. Water heaters were then commanded with a minimum of 18 °C,
and thermostats with one of 80 °C. The registry's export was refused as a device file.

**Cause.** Only the columns of the file were validated. The others kept their values, in the unit of another type.

**Fix.** A row that changes the type is refused if it would retain a comfort or meter limit. A range check would not do, since 18 °C is valid for
a water heater, and clearing the limit would drop a protection silently. From format version 4, the state machine skips such a row too, for
a limit that a concurrent import has set. Any changed row is refused if a retained comfort limit is out of range, and a percentage is checked as it is stored, in tenths.

**Cost.** Such a file needs the limit's column. A limit that an earlier release carried over stays until an import corrects it.

**Tests.** `ProtectiveImportTest`: `refusesATypeChangeThatRetainsTheLimitsOfTheEarlierType` and `skipsATypeChangeIfAConcurrentImportSetsALimit`.
