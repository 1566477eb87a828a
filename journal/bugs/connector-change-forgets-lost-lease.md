# After a rebuild, a change of connector let an exemption be acknowledged early

**Found by** an independent test of recovery with an OpenADR vendor.

**How it showed.** A region was lost during an event. After its rebuild, a device was imported without its connector, and its home was exempted. The answer was `acknowledged`, and the former vendor curtailed for 11 more minutes.

**Cause.** The end of the former connector's lease came from the logged periods only, and the lost log had granted that lease.

**Fix.** That end is at least one lease after the newest log gap, or after the change if the rebuild is still running. This holds for chargers and batch clouds too.

**Cost.** For a lease's duration after a rebuild, the exemption of a device that changes its connector stays `pending`, even if it was never curtailed.

**Test.** `EquipmentReleasesTest.countsALostCellsLeaseAfterAChangeOfConnector`.
