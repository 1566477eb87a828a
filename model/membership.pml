/*
 * A voter's replacement, {0, 1, 2} by {0, 1, 3}, with elections at any step.
 *
 * Each step of the change is a joint entry and then an entry with the new voters, as in Ratis. As there, a new leader's
 * first entry has only the new voters of its last membership, even if that is a joint entry and uncommitted.
 *
 * Every entry is a membership. An election and an append are atomic, and involve any set of nodes, which covers
 * partitions and lost messages. A leader keeps its role until it meets a higher term.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define NODE_COUNT 4
#define MAX_LENGTH 8
#ifndef MAX_TERM
#define MAX_TERM 4
#endif

/* Sets of nodes are bit masks. */
#define OLD_VOTERS 7
#define NEW_VOTERS 11
#define ALL_NODES 15

#ifdef BUG_TWO_VOTERS_PER_STEP /* committed_entry_stays */
#define NEXT_VOTERS(voters) NEW_VOTERS
#else
#define NEXT_VOTERS(voters) ((voters) == OLD_VOTERS -> ALL_NODES : NEW_VOTERS)
#endif

#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define HAS(set, node) ((set) >> (node) & 1)
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define LAST(node) nodes[node].entries[nodes[node].length - 1]
#define IS_QUORUM(set, node) (IS_MAJORITY(set, LAST(node).voters) && IS_MAJORITY(set, LAST(node).old_voters))

/* Outside a change, old_voters equals voters. */
typedef Entry {
    byte term;
    byte voters;
    byte old_voters
}

typedef Node {
    byte term;
    byte length;
    bit is_leader;
    bit is_committed; /* The leader has committed its last entry. */
    Entry entries[MAX_LENGTH]
}

Node nodes[NODE_COUNT];
byte highest_term = 1;

/* This exists only for the check. 0 for an index without a committed entry. */
byte committed_terms[MAX_LENGTH];

bit committed_entry_stays = 1;

hidden byte entry_index, peer, next_voters, previous_voters;

inline append_entry(node, new_voters, new_old_voters) {
    next_voters = new_voters;
    previous_voters = new_old_voters;
    nodes[node].length++;
    LAST(node).term = nodes[node].term;
    LAST(node).voters = next_voters;
    LAST(node).old_voters = previous_voters;
    nodes[node].is_committed = 0
}

inline follow_term(node, new_term) {
    nodes[node].term = new_term;
    nodes[node].is_leader = 0;
    nodes[node].is_committed = 0
}

#define GRANTS_VOTE(voter, candidate) \
    (LAST(candidate).term > LAST(voter).term || \
     (LAST(candidate).term == LAST(voter).term && nodes[candidate].length >= nodes[voter].length))
#define MAY_VOTE(set, voter, candidate) (!HAS(set, voter) || GRANTS_VOTE(voter, candidate))

/* A term is used once, so a split vote is an election that does not happen. */
#define ELECTION(set) \
    :: d_step { \
        highest_term < MAX_TERM && nodes[self].length < MAX_LENGTH && HAS(set, self) && HAS(LAST(self).voters, self) && \
        IS_QUORUM(set, self) && MAY_VOTE(set, 0, self) && MAY_VOTE(set, 1, self) && MAY_VOTE(set, 2, self) && \
        MAY_VOTE(set, 3, self) -> win_election(set) \
    }

inline win_election(set) {
    highest_term++;
    for (peer : 0 .. NODE_COUNT - 1) {
        if
        :: HAS(set, peer) -> follow_term(peer, highest_term)
        :: else
        fi
    }
    nodes[self].is_leader = 1;
    append_entry(self, LAST(self).voters, LAST(self).voters)
}

#define APPEND(follower) \
    :: d_step { nodes[self].is_leader && follower != self && nodes[follower].term <= nodes[self].term -> copy_log(follower) }

inline copy_log(follower) {
    follow_term(follower, nodes[self].term);
    nodes[follower].length = nodes[self].length;
    for (entry_index : 0 .. MAX_LENGTH - 1) {
        nodes[follower].entries[entry_index].term = nodes[self].entries[entry_index].term;
        nodes[follower].entries[entry_index].voters = nodes[self].entries[entry_index].voters;
        nodes[follower].entries[entry_index].old_voters = nodes[self].entries[entry_index].old_voters
    }
    skip
}

#define HAS_LAST_ENTRY(node) (nodes[node].length == nodes[self].length && LAST(node).term == nodes[self].term)
#define MATCHING_NODES (HAS_LAST_ENTRY(0) | HAS_LAST_ENTRY(1) << 1 | HAS_LAST_ENTRY(2) << 2 | HAS_LAST_ENTRY(3) << 3)

proctype run_node(byte self) {
end:
    do
    ELECTION(3) ELECTION(5) ELECTION(6) ELECTION(7) ELECTION(9) ELECTION(10)
    ELECTION(11) ELECTION(12) ELECTION(13) ELECTION(14) ELECTION(15)
    APPEND(0) APPEND(1) APPEND(2) APPEND(3)
    :: d_step {
        nodes[self].is_leader && !nodes[self].is_committed && IS_QUORUM(MATCHING_NODES, self) ->
        nodes[self].is_committed = 1;
        for (entry_index : 0 .. nodes[self].length - 1) {
            CHECK(committed_entry_stays,
                  committed_terms[entry_index] == 0 || committed_terms[entry_index] == nodes[self].entries[entry_index].term);
            committed_terms[entry_index] = nodes[self].entries[entry_index].term
        }
        skip
    }
    :: d_step {
        nodes[self].is_committed && nodes[self].length < MAX_LENGTH && LAST(self).old_voters != NEW_VOTERS ->
        if
        :: LAST(self).voters != LAST(self).old_voters -> append_entry(self, LAST(self).voters, LAST(self).voters)
        :: else -> append_entry(self, NEXT_VOTERS(LAST(self).voters), LAST(self).voters)
        fi
    }
    od
}

init {
    atomic {
        for (peer : 0 .. NODE_COUNT - 1) {
            nodes[peer].term = 1;
            append_entry(peer, OLD_VOTERS, OLD_VOTERS)
        }
        nodes[0].is_leader = 1;
        run run_node(0);
        run run_node(1);
        run run_node(2);
        run run_node(3)
    }
}
