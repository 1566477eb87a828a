# A change of home during the first draw left a control in a treated home

**Found by** simulation seed 9100007. A device joined a home 0.1 s before the event's first round committed.

**Cause.** The draw had read the homes before that change, and drew the two devices singly. Results drop such a control only if a home changed, and counted changes only from the round's commit.

**Fix.** A change of home in the minute before that commit counts too. It decides only whether a control is dropped, not who is paid.

| Option | Verdict |
|---|---|
| Refuse a round after any change of the registry | An import would delay an emergency |
| Log the index at which the draw read the homes | Exact, but a new field in the design and its checksums |
| **One minute** | Needs no stored field. A draw that takes longer to commit is still missed |

**Test.** `ResultParticipantsTest.keepsAHomeInOneArmIfAControlJoinsItBetweenTheDrawAndItsCommit`.

## A change before a late first selection

Seed 9300222 failed the same check at 0a186b5b. The first selection came 4 s after the start. In between, a device left its home, whose other device was then treated.
By the trace and the code, the roster had it as eligible with the former home only, so it does not count as changed, and it was drawn singly. From method version 6 on, its home at the first selection is compared too.
`ResultParticipantsTest.keepsAHomeInOneArmIfAControlLeavesItBeforeALateFirstSelection` has that history, and failed without the fix.
