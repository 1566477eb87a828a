# A cut-off region's list of exemptions timed out

**Found by** an independent test of [the list's check of equipment](list-shows-unconfirmed-exemption-in-force.md). With opt-outs for 12 events and an unreachable former region, the list took 39 s instead of 0.1 s.

**Cause.** The list asks once per event, and waited 3 s each time. The center's list had always done so.

**Fix.** A region that has failed one query of a request is not asked again, and counts as unreleased.

**Test.** `EquipmentReleasesTest.waitsOnceForASilentRegionInAListOfSeveralEvents`.
