# An election during a replacement gave two leaders

## How it showed

An independent comparison of the replication module with the source of Ratis 3.3.1 found it, and showed it on real processes: while C of {A, B, C} was
replaced by D, both {A, D} and {B, C} acknowledged an exemption, and one was lost.

## Cause

A new leader's first entry has only the new voters, even if the joint entry is uncommitted. We passed an addition and a removal as one change, so the
two majorities could be disjoint.

## Fix

`MembershipSteps` changes one voter per step, so that the majorities intersect even without the joint entry. Additions come first, then the removal of
voters that are down, and the leader last. Each step is a compare-and-set, so that two concurrent commands cannot combine into a larger step.

## Cost

A replacement takes two joint changes. Between them, a group of three with one lost voter has four voters and needs all three that run.

## Tests

`MembershipTest.replacesVoterInStepsOfOneVoter`. `model/membership.pml` has 613,697 states without a violation, and with `BUG_TWO_VOTERS_PER_STEP`
loses a committed entry.
