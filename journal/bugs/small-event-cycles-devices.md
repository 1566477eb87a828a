# A small event took a new device every 20 seconds

**Found by** an independent test of dispatch, on real processes.

**Symptom.** With a target of 20.3 constant loads, 27 devices had been used after 4 minutes. Each was charged an event.

**Cause.** Additions round up to whole devices, and releases rounded to the nearest. So 20 devices became 21, and 21 became 20.

**Fix.** A surplus of less than one device is not released. Rounding additions to the nearest was rejected, because a target below half a device would
select none.

A routine round also no longer runs in an event's last 3 seconds, where the same test saw a device charged and never curtailed.

**Cost.** A small event exceeds its target by up to one device.

**Tests.** `TargetHoldTest.selectsNoFurtherDeviceForATargetBetweenTwoCounts` and `addsNoDeviceInTheLastSecondsOfAnEvent`.
