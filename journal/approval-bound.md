# What the approval threshold bounds

## Problem

The [threshold](second-approver.md) summed the step in force of each event's newest revision. Devices are held by more than that, and an independent test curtailed 2.7 times the threshold without an alert.

## Invariant

Whatever one dispatcher sends, and whichever regions are cut off, the targets for which devices are commanded never sum to more than the threshold without an approval or an override. Cancels and reductions never wait.

## Options

| Option | Verdict |
|---|---|
| Add the restore window of each gap, as `StepSelector` computes it | It repairs the reported case only. A last step of 1 ms still hides the step before it |
| The exact schedule, with every amend checked against it | An earlier end during a high step moves that step's load into the restore window, where a lower step was counted. Either that reduction waits, or it is a bypass |
| **A bound that no reduction can exceed** | Taken. `CurtailedLoad` counts each step for 12 more minutes, the longest ramp of a cancel, and then for the restore window, up to the hard end |

A region counts with the highest revision that it may follow. An amend can rewrite past steps, so each delivery stores the targets that it replaces in the share. The earlier rule stays only to replay entries of format version 5.

## A scope that moves shares

A narrower scope gives one region's share to others. If the first is cut off, it keeps that share: 40 MW ran under a threshold of 30.

| Option | Verdict |
|---|---|
| Hold the amend while the center has no contact with a region | Built first, and removed. The center notices a partition only after seconds, and reductions waited for an approver |
| Delay the whole delivery to the regions that gain | That delivery also has their narrower scope, which must not wait |
| Always lower first, and then raise | A grid operator who moves an emergency away from a cut-off region would get no shed |
| **Lower first only above the threshold** | Taken. `DeferredIncreases` caps each rising share at its old fraction of the target. Each confirmed decrease raises the caps by its amount, and the last one removes them |

The rule needs no knowledge of partitions. It costs one more delivery, and a shortfall for as long as the region that loses its share is cut off, during which that region sheds on.
The [rebalancer's moves](bugs/rebalanced-share-counts-twice.md) follow the same rule.

## Cost

The bound is above the true load. An event that fills another's gap, or that follows a decrease within 12 minutes and the restore window, can now be held.

## Limits

- It bounds targets, not measured power. The controller's overshoot is not counted.

## Evidence

`ApprovalThresholdPropertyTest` counts the commands of real cells. With the earlier rule 41 of its 200 seeds fail. With this one 3,000 seeds pass.
