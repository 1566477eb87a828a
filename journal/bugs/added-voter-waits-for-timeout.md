# An added voter became ready only after an append's timeout

**Found by** `MissedMembershipTest`, once: the new voter reported for 90 s that no leader had replicated the log to it. That is the test's append timeout.

**Cause,** inferred from the log and the code. A node that is being added forwards its first entry as soon as it knows the leader. A leader whose `cluster.yaml` lacks that node refuses the call until the membership has changed.
The sender took that for a transport error, after which an entry may have been appended, and so waited for the timeout. A test that forced such a leader stalled in one of three runs, and in none of five with the fix.

**Fix.** That refusal precedes the append, so the entry is sent again.

**Test.** `MissedMembershipTest.reportsAnEntryOfAnUnknownNodeAsRefusedSoThatItIsSentAgain`.
