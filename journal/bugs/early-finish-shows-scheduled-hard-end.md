# A region showed a later hard end for an event that had finished

**Found by** the deterministic simulation, seed 7128074 at d28e4255.

**Symptom.** A cancel at the region's API at 99 s was answered with a hard end at 142 s. A controlled return had released the last device at 92 s.

**Cause.** The cancel of a finished event changes nothing, and the region reported the scheduled hard end. The center already showed the time of the finish.

**Fix.** A finished event's hard end is its finish, if that is earlier. No stored state changes.

**Test.** `EarlyFinishTest`.
