# No event reports the ramp in the interval of a move or a removal

**Found by** the [random payments](../../docs/internals/testing.md#black-box-test) at 091f13dc. Two of 11 runs failed, with seeds 7006 and 7008: 3 of their 1,390 curtailed intervals counted for no event.
Seed 3102 had once failed with that symptom, and its record is lost. It passed this time, since a seed does not fix the timing, so we cannot show that it had the same cause.

**Cause.** All three devices left their region, by a removal or a move, in the first interval after their event's window. The source's [claim](interval-of-move-unpaid.md) covers only the window, so it ceded the interval.
No destination took it over. The source had the reading, and excluded it.

**Effect.** `ramp_out_shed_wh` lacks that interval; by the same rule, `ramp_in_shed_wh` can. No payment changes, because ramps are not paid.

**Why no local fix worked.** The source's log could not tell whether the destination has taken the interval over.

| Option | Verdict |
|---|---|
| Claim the ramps too | That was the first design. It left shed in the destination's window unpaid: 0 Wh for 49 |
| Report the ramp of a ceded interval | By reasoning: the reading would count twice if the destination pays for it |
| Do either only after a removal | By reasoning: an import can enroll the device elsewhere from the time of its removal, with the same outcomes |

**Fix.** With [ownership periods](../ownership-periods.md), the source owns that interval. `ResultParticipantsTest.reportsTheRampOutInTheIntervalOfAMove` was an expected failure, and passes now.
