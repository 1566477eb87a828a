# The live interval missed the true shed

**Found by** the closed loop.

**Symptom.** In the 5 minutes after a change, the 95% interval covered the true shed in 14% of the samples. With dead meters it never did.

**Cause.** The margin had only the sampling error. Meters that report late, or not at all, are a bias.

**Fix.** Each round also logs `unobserved_watts`, which the margin adds: the largest outstanding response of the additions or the releases, and the shed
that thermostats could hide which have neither a day of readings nor a report of running. The standard error, and so the controller and the alarms, are unchanged.

`FieldStudy` prints the coverage. 50,000 devices; the rows with history are of seed 1, the others of seed 41, and the last of seed 1 before such meters were left out:

| Fleet | First 5 minutes: covered before, after | Margin | Later: covered before, after | Margin |
|---|---|---|---|---|
| `field` with history | 14%, 100% | 30% | 99%, 100% | 5% |
| `field` without | 14%, 100% | 52% | 97%, 100% | 16% |
| `half-zero`, dead meters selected | 0%, 100% | 87% | 0%, 100% | 62% |

**Cost.** The margin is a bound, so it is wider than 95% coverage needs; it was 4%. Without history it widens again when a node restarts.

**Test.** `FieldControlTest.coversTrueShedWithLiveInterval`.

**A regression of this fix.** An independent test ran 180 thermostats without history at 62-67% of the target, with a reported shortfall of 30%. The margin was 57-73% of the target,
so the console said "Uncertain" and omitted the shortfall: `compareWithTarget` tested the interval first. The interval no longer counts if the deficit and the reported shortfall
both exceed 2%. Two cases in `verdict.test.js` failed before that. The console's sum of the margins had [a bug of its own](summed-margin-hides-shared-bias.md).
