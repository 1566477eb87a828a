# The structure and length of the manual

## Problem

At 44df8a5a, `docs/` had 62,665 words (`wc -w`, which also counts about 6,000 table separators) in 53 pages of one directory. The pages followed the code's subsystems, so one task was spread over several:
a medical list needed the registry, files, shadows and guarantees pages. Settings were on five pages, and metrics on seven. About 3,000 words were results of studies at earlier commits.

## Options

| Option | Outcome |
|---|---|
| Shorten each page in place | Rejected. The sentences were already terse, and further compression makes them cryptic. It also leaves the overlap |
| Move the internals beside the code, as README files | Rejected. The count falls, and no reader gains |
| Arrange the pages by reader, merge those that overlap, and point to the code for what only a developer needs | Chosen |

## What each step gave

| Step | Words |
|---|---|
| Start | 62,665 |
| First rewrite: 18 task pages; one page each for settings, metrics, readings, dispatch and testing; study results moved to [earlier measurements](earlier-measurements.md) | About 33,700 |
| Comparing it with the old pages, and restoring the limits, formats and reasons that it had lost | 37,223 |

The first rewrite cut too much: it had lost the error types, the checker's rules and the safety argument of release tokens. A script that lists the option and field names of the old pages which the new ones lack found further gaps.

The manual no longer has the fields of the simulator's history and report, which their records describe, the table of Spin models, whose files state their bounds, or most tuning constants of the controller and of replication.
44df8a5a has the old pages.

## Trying it as a new user

The commands of the task pages ran from the distribution archive on a local cluster with one node per site. Sign-on, the second approver, the OpenADR client, a real charger or cloud, systemd and the steps on real hosts were not tried that way.

| Finding | Fix |
|---|---|
| After a local restore of a region with a connector, `cluster up` waited 5 minutes for that connector, and then stopped the restored nodes. A connector is not ready before the rebuild | It no longer waits for such a process. `UpCommandTest` |
| `settlement verify` of a missing directory printed only the path | The CLI names the cause. `MissingFileTest` |
| The examples' home `H-1` was refused as a second spelling of the simulated fleet's `h1` | They use `HOME-1` |
| The archive's manual linked to the journal and the examples, which it lacked | It has both |

At f0ca1691, one `./gridshed demo` from a fresh clone failed. It had four cores of a machine whose load average was about 450 on 32 cores. Devices took minutes to connect, reach times exceeded 2 minutes, and the
check reported 16 violations of P4: online devices without a release after 60 s. The run was not traced further. The same commit's archive passed the demo in 156 s at a load average of about 240.

At 3cc6815f, on four cores at a load average of 250 to 320, the demo and the tutorial passed from a fresh clone (254 s with the build, and 138 s) and from the archive (the demo in 185 s).
At about that commit, `docs/` had 38,245 words, 7,229 of them in the task pages.
