# A node that had missed a change of the voters never caught up

## How it showed

An independent test of storage found two cases:

- One of five voters was down while another was replaced. The new voter led, and the returning one was not ready after 90 s.
- Both peers of a voter had been replaced when it followed the runbook for a corrupt disk. It asked only the retired nodes, and reported that no peer has the group.

## Cause

Both were circular. A replica refuses a caller that it does not know, and only that caller's entries would introduce it. And an empty replica refuses appends until the voters have answered, while only those appends would give it their addresses.

## Fix

- After an unknown caller, a replica asks the voters that it knows (`VoterDiscovery`). It accepts the voters that the newest of them names, for as long as that one's log is ahead of its own. A removed node stays refused.
- A leader sends its list of members to each follower that has been silent for 2 s. The follower uses it only as addresses to ask, so the restart rule is unchanged.

Accepting any certificate of the authority would be simpler, but a certificate names no site, and that of a removed node stays valid.
For the same reason, a node with an old disk that can reach no voter that it knows still needs the current `cluster.yaml`, which its refusal says. It then needs no restart.

## Cost

A new call between replicas, which an earlier release ignores.

## Test

`MissedMembershipTest`.
