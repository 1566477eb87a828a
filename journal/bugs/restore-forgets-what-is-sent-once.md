# A restored region lacks acknowledged changes that no rebuild sends again

**Found by** an independent test of the operator's tools.

**Symptom.** A region that was lost right after a move curtailed 6 of 12 moved devices beyond their program's limits. It also kept a removed feeder limit.

**Cause.** The center drops an adoption's records, a limit's removal and temperatures once the cell has committed them, which precedes their archiving.

**Fix.** The cell confirms these three only once they are archived.

**Cost.** One write to the archive. While only the region's archive fails, they stay `pending`, and so do later exemptions, although their early copies take effect.

**Tests.** `ArchivedChangesTest.confirmsWhatNoRebuildSendsAgainOnlyOnceItIsArchived`.
