# `device show` named too early an end for an offline device after a rebuild

**Found by** the deterministic simulation's comparison of the status with the devices, in 4 of 200 seeds.

**How it showed.** A device held a command of a lost cell and was offline. The rebuilt cell selected it again, and showed the end of its own command. The device stayed curtailed 5 s longer.

**Cause.** The reader bounded an unconfirmed device's lease by the commands in its own log. That lacks those of a lost cell, and those of the region from which a device has come.

**Fix.** Until the device confirms a command since the rebuild or its adoption, the end is at least the longest lease after that time.

**Cost.** Within those 15 minutes, the end of an unconfirmed curtailment can be later than the true one.

**Test.** The `reportsTheLongestLeaseOf…` cases of `DeviceStatusReaderTest`; the two for a finished rebuild and a move failed without the fix. Another seed showed the same in a restored cell before its rebuild.
