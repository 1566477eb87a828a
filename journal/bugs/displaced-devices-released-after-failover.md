# A long failover released the devices that an emergency had displaced

**Found by** a review of the curtailment periods.

**How it showed.** A cell had no leader for about 75 s after a displacement. The displaced devices with a rest were then released, although they had confirmed, and could not join the event again.

**Cause.** The timeout for a confirmation ran while nobody could log one, and a new leader's first entry applied it.

**Fix.** For its first minute, and after a pause of 10 s, a leader logs `awaits_confirmations` in its time advances, and those release no such device.

**Cost.** Firmware that ignores `start_by_ms` can begin a displacing command late for up to a minute more after a failover, and so cut its rest short.
No server can prevent that without also withholding the command from devices that are still curtailed: a push is sent without knowing which they are. The protocol requires the field.

**Tests.** `OfflineUsageTest.keepsADisplacedDeviceThroughALongTimeWithoutALeader`, which now logs that field, and `ControlLogTest.releasesAnUnconfirmedDisplacementOnlyAfterAMinuteAsLeader`.
