# A voter elected itself while it caught up through a period with one voter

**Found by** reading, after the [fix for former sole voters](former-sole-voter-elects-itself.md).

**How it showed.** A site shrinks from three voters to one and grows again. The remaining voter returns with a disk from before that, and its leader falls silent while the replayed log names it as the only voter.
In a test on real Ratis with a scripted leader, the replica then began a new term alone, with a log below its restart bound. It was not run on real processes.

**Cause.** A sole voter sends no vote request for the filter to refuse. The earlier fix covered a disk that names one voter at the start, and an empty one, but not a membership that arrives later.

**Fix.** After each append or snapshot chunk, `SoleVoterGuard` pauses Ratis's elections if the replica is the only voter and its log is below the bound. It does so under the lock that an election needs.
The earlier objections to a pause do not apply: the server is running by then, and the append that ends the pause also makes a candidate a follower.

**Cost.** By reading, a sole voter's successor stays paused until its next restart if it restarts during the last step of the replacement, and the old voter then never sends it the uncommitted entries that it had reported.

**Test.** `MembershipTest.formerSoleVoterStandsForElectionOnlyOnceItsLogHasReachedTheRestartBound`.
