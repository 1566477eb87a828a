# A region without a first snapshot of each log cannot be restored

**Found by** CI, where `UpCommandTest` failed now and then.

**Symptom.** `archive restore` failed with `archive=north/readings is empty`, although the control log was archived. Two tests and the simulation waited for the first snapshots, which hid it.

**Cause.** A region serves before its first upload, and the readings log's upload waits for the control log's. The same state follows a change of the location and the repair of a damaged log.

**Fix.** A log without a record starts empty, and the command says so. The cell counts as restored, so the rebuild asks for the exemptions, and it skips the result versions that another location may have. A location proves itself by a readable record of any log. An empty center is refused if a cell has an epoch or a device, since those are archived first. The waits are gone.

**Cost.** None.

**Tests.** `RestoreSourceEndToEndTest.restoresARegionWhoseLogsAreNotAllArchived`, and `fault-tests/first_start_loss.py`. With seed 1, all 50 restores succeeded: 17 without an archived log, 32 with only the control log, and 1 with both.

**What failed.** Delaying readiness until the first snapshot was rejected: a start must not wait for the archive. The restore cannot tell a log that was never archived from one at an earlier location, so it warns of both. The first version called a location with only corrupt records empty; `fault-tests/archive_faults.py` found that the error named no object.
