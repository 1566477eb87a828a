# A device that had opted out took another program's premises energy

**Found by** an independent test of the ledger.

**How it showed.** A home had two programs with the premises source. One device opted out after the first of eight intervals, and uploaded nothing more. The other program shed 78 Wh, and was paid 46.

**Cause.** A row's weight was scaled from its measured intervals to all that it owns, curtailed or not.

**Fix.** `ShedScale` scales it to the owned time in which the row's `commands` curtail the device, and never down. No format changes.

**What remains.** A row has only the number of its missing intervals. If a device was curtailed for a part of the window, and the missing intervals are in that part, its weight is too low. The run lists the division as an estimate.

**Test.** `ProgramSplitTest`.
