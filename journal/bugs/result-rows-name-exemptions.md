# Result rows told the role `settlement` who is exempt

**Found by** reading the fix for [viewers](viewer-learns-who-is-exempt.md).

**Cause.** A row's `commands` named the cause of each release.

**Fix.** New versions say `undisclosed` for an exemption, and for rounds and opt-outs, since it would otherwise follow by elimination. Hiding it by role is impossible, because the row's hash covers it.

**What remains.** Published versions are signed, and keep their text.

**Test.** `ResultParticipantsTest.omitsAnExemptionFromTheCommandsOfAResultRow`.
