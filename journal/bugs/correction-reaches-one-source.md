# A correction reaches only the present source (open)

**Found by** [an audit of payments](../audit-of-payments-and-access.md#findings).

**How it shows.** An event was settled on device meters, and then on premises meters. A correction of a device reading should raise its device rows from 1,200 to 1,300 Wh, and causes no version of them.
Programs with the device source keep their amounts, and a run lists that as an omission. Changing the source to devices and back pays the correction.

**Cause.** An event has one chain of versions, and its newest version defines the settled source.

**Attempt.** If the other source's inputs had changed, the publisher restated that source first, and then the settled one. The prototype failed in two ways:

| Case | The regional versions that the center listed |
|---|---|
| No fault | 1 devices, 2 premises, 4 premises. The center takes a region's newest version, so the ledger never saw the corrected version 3 |
| The publisher fails between the two | 1 devices, 2 premises, 5 devices. The event stayed on devices, which nobody had requested |

**Left to try.** A chain per source, with the settled source stored separately. That changes the regional store, the center's manifests, and every reader of the newest version: statements, exports, audits, markets and OpenADR reports.

**Test.** `PremisesResultTest.restatesTheDeviceRowsOfAnEventThatIsSettledOnPremisesMeters` is expected to fail.
