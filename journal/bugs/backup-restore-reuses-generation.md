# A healthy center counted as rolled back at its first archive location

**Found by** an independent test of rollbacks. The center had been restored once at location A. All sites then returned to a backup with an empty location B, and later moved back to A.
The center showed `center_rolled_back`, and refused events.

**Cause.** A restore took the next generation from its location alone. Both histories thus had generation 1, and within one generation a divergence means old disks.

**Fix.** The new generation also exceeds the number of the backup's restore points, each of which started a generation. A control log's retained prefix now asks for its readings log's generation only when it is written, since that depends on the loaded snapshot.

**Cost.** Generations can skip numbers. No format changes.

**Still open.** A backup does not store its generation, and cannot know later ones. The generations still collide if A had a restore that the backup's history lacks: one after the backup, or one that an earlier return abandoned.
Moving A's `SITE/LOG` away then lets the site fill it again. A generation from the clock at an empty location would cover these cases. It was not tried, since it changes which history supersedes which after every such restore.

**Tests.** `ArchiverTest.continuesAtTheFirstLocationAfterAReturnToABackupElsewhere`. `continuesAtTheFirstLocationAfterAReturnToABackupThatPrecedesItsRestore` is expected to fail.
