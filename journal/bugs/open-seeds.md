# Open seeds of the deterministic simulation

A seed replays only at its commit.

## Open

**Seed 92 at 92d2723e: acknowledged readings stay in an outbox.** North is rebuilt at 44 s and releases `north-device-3` at 51 s.
The center is lost at 65 s. After its restore, south adopts the device at 92 s, with a list in which north owns it until 3,600 s.
At 815 s, south still has readings to forward to north, and no region stores the device's readings from 60 s and 240 s.
The probable cause is that north's list ends its period earlier, so that it refuses them and south routes them to north again.
Why the lists differ is not traced.

## Fixed

| Seed | Commit | Cause |
|---|---|---|
| 79 | f0583ef9 | A cell that was rebuilt without its archive reused a result version that the center had not collected (P8). Deleting the merge had removed the jump of version numbers, which an empty cell still needs |
| 2000291 | 671a7102 | The P5 checker required an offline device to follow a gap that a later amend added ([details](../event-steps.md#changed-checks)) |
| 3050172 | e04c1c53 | The same |
| 3040032 | e04c1c53 | A displacement carried a `not_before` that had just elapsed. The device interrupted its curtailment for 417 ms, until the lower bound of its clock reached that time |

The sweep at e04c1c53 ran 1,007 seeds, in six ranges that start at 3000000, 3010000 and so on. Only the two above failed.
