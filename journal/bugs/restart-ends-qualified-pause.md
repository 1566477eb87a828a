# A connector's restart raised paused chargers to 6 A

**Found by** a run of `scenarios/charger-faults.yaml` without `qualified_models`.

**Cause.** Only a process's memory has the models that passed their probes.

**Fix, in part.** A new connection reads the composite schedule before it writes 6 A. If that shows 0 A until the very end of the lease, and for longer than a probe, an earlier process has qualified the charger. It stays paused for that event.

**Left, and [fixed since](model-qualification-forgotten.md) for the processes of one machine.** The next event on a new process probes again, as does a charger without a composite schedule. That sheds less for a few minutes, and the status shows it.
The control log could hold the qualified models. That was not built: a stored qualification also needs a way to revoke it, which today is a restart.

**Test.** `ChargerQuirkTest.continuesOnlyAQualifiedPauseInANewProcess`.
