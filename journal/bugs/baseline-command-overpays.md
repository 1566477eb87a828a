# `baseline compute` used another rule than a cluster

**Found by** a review of the documents, which said that the command overpays on skewed loads.

**Cause.** `--minimum-control-count` was 1 by default, so the command took the ratio from any number of controls.

**Fix.** The default is the cluster's 150. A script that needs the earlier figures passes `--minimum-control-count 1`.

**Test.** `BaselineComputeTest.takesNoRatioFromOneControlByDefault`.
