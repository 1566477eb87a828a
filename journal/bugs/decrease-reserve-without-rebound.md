# After a large decrease, the shed rose again on loads that do not rebound

**Found by** the closed loop, with the fleet `constant`: loads with 3% of noise that return at once.

**Symptom.** With 10,000 devices, the shed reached a target that was lowered by 95%, and then rose to 113% of it. The measured shed showed that too.

**Cause.** Every decrease by more than half made rounds keep two reserves against a rebound, and extrapolate the fall of the shed. Without a rebound, that fall is noise.

**Fix.** Rounds do so only while the shed is over 5 standard errors above the target, or once the released devices were measured to rebound or to go on shedding by as much.
The same run now peaks at 108%. On `field` with 1M devices and seed 3, the lowest shed after decreases by 40% to 98% in minute 10 is as before, to the published percent.

**Tried.** Deciding it anew in each round. On `field`, the rebound and the remaining shed cancel after 15 minutes, to 3 standard errors at 50,000 devices, just when the reserves matter.

**Cost.** Without the reserve, the lowest shed of that fleet fell from 100% to 97%, and at 1,000 devices from 103% to 90%.

**Test.** `LargeDecreaseTest.staysWithinATenthOfNewTargetOnNoisyLoadsThatDoNotRebound`.

## What remains

`DecreaseStudy constant,field,slow DEVICE_COUNT FIRST_SEED LAST_SEED 10,50,80,95 10`, with seeds 51 to 53 up to 10,000 devices, 51 at 100,000, and 3 at 1M. Each cell has three percentages of the
new target, each the highest of its runs: the true shed after it first fell to 105%, the same of the measured shed, and the standard error. A dash means that it did not fall to 105% within 25 minutes.

| Fleet | Devices | Decrease by 10% | 50% | 80% | 95% |
|---|---|---|---|---|---|
| `constant` | 100 | 108 / 107 / 3 | 115 / 113 / 6 | 144 / 133 / 14 | - / 254 / 48 |
| `constant` | 1,000 | 102 / 101 / 1 | 103 / 102 / 1 | 108 / 105 / 3 | 129 / 120 / 11 |
| `constant` | 10,000 | 100 / 100 / 0 | 101 / 102 / 0 | 103 / 103 / 1 | 108 / 109 / 3 |
| `constant` | 100,000 | 100 / 100 / 0 | 101 / 101 / 0 | 102 / 102 / 0 | 101 / 102 / 1 |
| `constant` | 1,000,000 | 100 / 100 / 0 | 101 / 101 / 0 | 102 / 102 / 0 | 100 / 101 / 0 |
| `field` | 100 | 186 / 167 / 48 | 183 / 198 / 70 | 189 / 246 / 204 | 300 / 737 / 897 |
| `field` | 1,000 | 112 / 107 / 11 | 110 / 108 / 20 | 102 / 130 / 53 | 195 / 225 / 214 |
| `field` | 10,000 | 105 / 106 / 4 | 106 / 106 / 6 | 122 / 116 / 16 | 191 / 142 / 68 |
| `field` | 100,000 | 104 / 105 / 1 | 104 / 105 / 2 | 116 / 106 / 5 | 143 / 109 / 21 |
| `field` | 1,000,000 | 105 / 105 / 0 | 105 / 104 / 1 | 104 / 104 / 2 | 107 / 105 / 7 |
| `slow` | 100 | 199 / 214 / 54 | 142 / 180 / 82 | 138 / 278 / 204 | 2068 / 732 / 897 |
| `slow` | 1,000 | 114 / 114 / 12 | 122 / 110 / 21 | 107 / 149 / 56 | 96 / 299 / 229 |
| `slow` | 10,000 | 105 / 105 / 4 | 105 / 105 / 7 | 122 / 112 / 17 | 234 / 141 / 70 |
| `slow` | 100,000 | 105 / 105 / 1 | 105 / 105 / 2 | - / - / 5 | - / 112 / 21 |
| `slow` | 1,000,000 | 105 / 105 / 0 | 105 / 105 / 1 | 104 / 105 / 2 | - / - / 7 |

No cell with a standard error under 5% exceeds 110%. Most of those with a larger one do, for three reasons:

| Reason | Evidence | Required by a rebound |
|---|---|---|
| The estimate's error, which stays the same in watts | `field`, 100,000 devices, 95%: the true shed rose to 143% while the measured one stayed under 110% | No, but no controller on these reports can see it |
| The reserve of up to 10% against that error | It aims at up to 109.5%. [Without it](../settling-control.md#early-decreases), a decrease by 95% dipped to 67% instead of 98% | Only where one is measured, since this fix |
| Whole devices that a noisy round adds, and the minimum on time keeps | `constant`, 1,000 devices, 95%: one device is about 8% of the target, and the measured shed rose to 120% | No |

Outside this grid, `physical` with 1M devices and a decrease by 95% rose again to 131% and 136% (seeds 6 and 7), and its measured shed to 142%, at a standard error of 7%. That was not traced.
