# Two requests made two versions

## Problem

In 4 of 42 cases of one black-box run, two result requests 0.4 s apart each published a version, with equal totals and different `rows_root`. A second run of the seed passed, and the rows of the first were not kept.

## Search

We first suspected that a version depends on its predecessor, whose rows it reads. A further run requested every result five times, and compared all 219 pairs of consecutive versions. No repeated request made a version.
Of the pairs, 168 had equal totals and parameters, and each of those had new readings: a row's inputs include the three hours after its event.

The test ends with a cancel of all events, whose default ramp is 30 s, and makes its last requests about 30 s later. An event has a result during its ramp.
At the ramp's end, the log releases the devices that are still assigned, and `commands` gains `release:cancel@TIME#INDEX`. That changes the rows of the events that the cancel has ended, all at one instant, and no figure.
`ResultVersionsTest` shows this with two requests around that instant. It explains the count and the rarity, but without the original rows it is an inference. The end of a restore window does the same.

## Options

| Option | Verdict |
|---|---|
| No result before the last return | A restore window can last hours |
| List the release from the cancel on, under the cancel's log index | Right, but it needs a new method version, and restates every result |
| No version unless a total changes | A correction that moves Wh between two homes would be lost |
| **Rows that only add such releases count as unchanged** | Chosen. The next version for any other reason has them, and the final version is always published |

The leader compares the rows only of pages whose root differs, and stops at the first real change.
