# A feeder's planned rebound assumed a uniform draw

**Found by** an independent test of the core. After an amend to one feeder, its rebound was 1.2 to 1.5 MW against a limit of 0.6. After an event on the other feeders, it got half of the next event and was planned for a tenth. No status showed an excess.

**Cause.** A feeder's part was its part of the event's first candidates. Rounds draw the least used strata first, and only in the present scope.

**Fix.** The part follows the assigned devices, and the order in which rounds would draw the rest. After the end, it follows the devices that were assigned then.

**Cost.** With feeder limits, a plan fills an array of 4 bytes per device.

**Tests.** `FeederShareTest`.
