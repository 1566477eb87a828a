# A device that was moved twice lost its region to a stale redirect

**Found by** an independent test of the device clients.

**Symptom.** Devices were moved from north to south, and then to east. With south down and east back from an outage, 73 of 73 stayed curtailed for over 60 s after
an acknowledged cancel.

**Cause.** A move updated only its source, so north redirected to south for good. A device that tried its bootstrap node during the outage replaced east's nodes with south's.

**Fix.** A completed move updates every earlier region of the device. So does a move to the present region, which repairs a device that 0.2.0 moved twice.

**Cost.** One outbox item per earlier region, for which the move does not wait.

**Test.** `SiteLossTest.redirectsADeviceThatMovedTwiceWithoutTheRegionInBetween`.
