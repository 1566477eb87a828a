# A second restore returns discarded readings to other devices

**Found by** a reading of the code.

**Symptom.** A restore with `--accept-data-loss` had discarded an enrollment and that device's readings. The readings log's record of that restore was then damaged or missing. The next restore fell back to the discarded readings, whose device indexes now belong to other devices. With a missing record it reported no loss.

**Cause.** Readings were checked only against the control log's last index. A restored control log reaches the discarded indexes again, with other entries.

**Fix.** Each head of a control log lists, for every restore, the last index that it kept and the generation that it started in the readings log. Earlier generations are valid only up to that index. The check is repeated after each fallback from a damaged record.

**Cost.** About 8 bytes per restore in each record of the control log.

**Test.** `InterruptedRestoreTest.returnsNoDiscardedReadingAfterTheLossOfTheRecordThatDiscardedIt`.

**What was rejected.** The cell's own log gaps name the discarded indexes only if the control records were damaged. A missing tail leaves no gap.
