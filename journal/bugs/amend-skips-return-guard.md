# An amend skipped the guards of the return, or slowed it

**Found by** an independent test of steps and load shaping. A restore window of 0 returned 45 devices at once under a limit of 10 a minute, without `confirm`. A new limit during a partition held homes for the whole fallback window, and a looser one never shortened the window.

**Cause.** Only an amend that named a limit was planned, as one flat step. Without every quote, the fallback window became the shortest one, and the window without limits was not stored.

**Fix.** Every amend that can raise the return is planned with its amended steps. The event stores its default window, and a missing quote only keeps both windows from shrinking.

**Cost.** Such an amend waits for quotes if the event or a feeder has a limit.

**Tests.** `AmendGuardTest`.
