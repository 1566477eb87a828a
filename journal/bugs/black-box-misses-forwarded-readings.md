# The black-box test took forwarded readings for lost ones

**Found by** an independent check of request histories: "P7 the owner stores each acknowledged reading" failed for 11 of 100 devices, and for 13 of 80.

**Cause.** The test asked only the owner at the start of each interval. It predates the [two exceptions](../../docs/reference/readings.md#moved-devices) for moved devices.

**Fix.** For each reading that this owner lacks, the test asks the other regions. One that has taken the interval over must hold it. A former one must accept the dry run of a correction,
which it does only if the reading was forwarded to it. A reading that no region has still fails.

**What remains.** No dry run compares the value of a forwarded reading, so only the check of each row's evidence does.
