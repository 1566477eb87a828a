# `history check` skipped controls, shared and moved devices, and gaps in a chain

**Found by** the design review and the fault audit, and listed again by an independent review of the documents.

**Cause.** The runner recorded only treated rows, and not which intervals a row excludes. So P7 required no reading of a device that another event had
selected at any time, and none in the region to which a device had moved. P8 accepted any hash after a version that it had not read, and a first version
of 1,000,000 without a rebuild. The scope check had no substations.

**Fix.** The history has every row with its `excluded_intervals`, each region's own chain, and each device's substation.

- A row must count every acknowledged reading that it does not exclude.
- `IntervalClaims` decides from rounds, moves and the device's log whether it may exclude an interval. It may not if the device obeyed this event throughout,
  under a command that no other event had superseded.
- Two regions must not count one interval for one event.
- A chain may skip numbers only after a recorded `rebuild_cell`, and never names an older version than its predecessor.

**Cost.** `result-rows.jsonl.gz` and the checker's memory grow by the control rows: 1,289 beside 500 treated ones in `moved-while-offline`.

**What remains.** Energy is compared only where runs of acknowledged readings cover a row exactly, because the history has one sum per run.
The simulation and the black-box test compare each reading.

**Tests.** `ResultPromisesTest`, of which two were expected failures, and `DevicePromisesTest.detectsDeviceOnAnotherSubstation`.
