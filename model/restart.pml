/*
 * Three Raft voters, one of which restarts with an old or empty disk: the restart rule and the quorum read barrier.
 *
 * The leader of term t can append the entries 2t - 2 and 2t - 1, so a log is a bit set of entries, and its last entry is
 * its highest bit. A candidate or leader keeps counting a vote or an acknowledgement that its giver has forgotten.
 * The restarted voter queries its peers one at a time, and so does a barrier.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#ifndef MAX_TERM
#define MAX_TERM 2 /* 2 or 3 */
#endif

/* 1: the restarted voter repeats its query, which replaces the entry bound. */
#ifndef REPEATS_QUERY
#define REPEATS_QUERY 0
#endif

#define RESTARTED 0
#define BOTH_PEERS 6
#define NONE 255

mtype = { FOLLOWER, CANDIDATE, LEADER };

typedef Voter {
    byte term;
    bit has_voted;
    byte entries;
    mtype role = FOLLOWER;
    byte supporters  /* A candidate's votes, or the voters that acknowledged a leader's last entry. */
}

Voter voters[3];
byte committed_entries;

/* The state to which the disk of the restarted voter reverts. */
byte old_term;
bit old_has_voted;
byte old_entries;

bit has_restarted;
bit is_filter_open = 1;
bit is_ready = 1;
byte queried_peers;
byte queried_term;
byte queried_entry;
byte minimum_term;
byte minimum_entry;
byte entries_since_restart;

/* A barrier can fail only if all of its replies lack a committed entry, so only such a barrier is followed. */
byte barrier_first_voter = NONE;
byte barrier_required_entry;

/* This exists only for the checks. */
byte terms_with_leader;

bit one_leader_per_term = 1;
bit p3_committed_entry_survives = 1;
bit p4_barrier_covers_committed_entries = 1;

#define SELF voters[_pid]
#define IS_MAJORITY(set) (((set) & ((set) - 1)) != 0)
/* 1 plus the highest entry of a set, or 0. */
#define LAST(set) (((set) > 0) + ((set) > 1) + ((set) > 3) + ((set) > 7) + ((set) > 15) + ((set) > 31))
#define IS_FILTERED(n) (n == RESTARTED && has_restarted)

#ifdef BUG_NO_RESTART_RULE /* one_leader_per_term */
#undef IS_FILTERED
#define IS_FILTERED(n) false
#endif

#ifdef BUG_NO_ENTRY_BOUND /* p3_committed_entry_survives */
#define IS_ENTRY_ALLOWED(n, entries) true
#else
#define IS_ENTRY_ALLOWED(n, entries) (!IS_FILTERED(n) || LAST(entries) >= minimum_entry)
#endif

#ifdef BUG_NO_TERM_BOUND_ON_VOTES /* one_leader_per_term */
#define IS_VOTE_TERM_ALLOWED(n, term) true
#else
#define IS_VOTE_TERM_ALLOWED(n, term) (!IS_FILTERED(n) || term > minimum_term)
#endif

#ifdef BUG_NO_TERM_BOUND_ON_APPENDS /* p3_committed_entry_survives */
#define IS_LEADER_TERM_ALLOWED(n, term) true
#else
#define IS_LEADER_TERM_ALLOWED(n, term) (!IS_FILTERED(n) || term >= minimum_term)
#endif

#ifdef BUG_ONE_PEER_QUERIED /* one_leader_per_term */
#define ARE_REPLIES_SUFFICIENT (queried_peers != 0)
#else
#define ARE_REPLIES_SUFFICIENT (queried_peers == BOTH_PEERS)
#endif

#ifdef BUG_BARRIER_COUNTS_RESTARTED_VOTER /* p4_barrier_covers_committed_entries */
#define IS_COUNTED(n) true
#else
#define IS_COUNTED(n) (n != RESTARTED || is_ready)
#endif

#ifdef BUG_BARRIER_TRUSTS_LEADER /* p4_barrier_covers_committed_entries */
#define IS_ONE_REPLY_SUFFICIENT (SELF.role == LEADER)
#else
#define IS_ONE_REPLY_SUFFICIENT false
#endif

#define IS_OPEN(n) (n != RESTARTED || is_filter_open)
#define MAY_VOTE(n, term, entries) (IS_OPEN(n) && IS_VOTE_TERM_ALLOWED(n, term) && IS_ENTRY_ALLOWED(n, entries))

inline follow_term(n, new_term) {
    voters[n].has_voted = (voters[n].term == new_term && voters[n].has_voted);
    voters[n].term = new_term;
    voters[n].role = FOLLOWER;
    voters[n].supporters = 0
}

inline append_entry(entry) {
    SELF.entries = SELF.entries | (1 << (entry));
    SELF.supporters = 1 << _pid;
    entries_since_restart = (is_ready -> 0 : entries_since_restart | (1 << (entry)))
}

inline request_vote(n) {
    SELF.role == CANDIDATE && MAY_VOTE(n, SELF.term, SELF.entries) &&
        (voters[n].term < SELF.term || (voters[n].term == SELF.term && !voters[n].has_voted)) &&
        LAST(SELF.entries) >= LAST(voters[n].entries) ->
    follow_term(n, SELF.term);
    voters[n].has_voted = 1;
    SELF.supporters = SELF.supporters | (1 << n)
}

inline replicate_log(n) {
    SELF.role == LEADER && voters[n].term <= SELF.term && IS_OPEN(n) && IS_LEADER_TERM_ALLOWED(n, SELF.term) ->
    follow_term(n, SELF.term);
    voters[n].entries = SELF.entries;
    SELF.supporters = SELF.supporters | (1 << n)
}

active [3] proctype RaftVoter() {
end:
    do
    :: d_step {
        SELF.term < MAX_TERM && MAY_VOTE(_pid, SELF.term + 1, SELF.entries) ->
        SELF.term++; SELF.has_voted = 1; SELF.role = CANDIDATE; SELF.supporters = 1 << _pid
    }
    :: d_step { request_vote(((_pid + 1) % 3)) }
    :: d_step { request_vote(((_pid + 2) % 3)) }
    :: d_step {
        SELF.role == CANDIDATE && IS_MAJORITY(SELF.supporters) ->
        CHECK(one_leader_per_term, !(terms_with_leader & (1 << SELF.term)));
        terms_with_leader = terms_with_leader | (1 << SELF.term);
        SELF.role = LEADER;
        append_entry(2 * SELF.term - 2)
    }
    :: d_step { SELF.role == LEADER && LAST(SELF.entries) < 2 * SELF.term -> append_entry(2 * SELF.term - 1) }
    :: d_step { replicate_log(((_pid + 1) % 3)) }
    :: d_step { replicate_log(((_pid + 2) % 3)) }
    :: d_step {
        SELF.role == LEADER && IS_MAJORITY(SELF.supporters) ->
        /* Of two committed logs, one is a prefix of the other. */
        CHECK(p3_committed_entry_survives,
            (SELF.entries | committed_entries) == MAX(SELF.entries, committed_entries));
        committed_entries = committed_entries | SELF.entries
    }

    /* The first and second reply to a barrier. Its reader then applies the log up to the higher one. */
    :: d_step {
        barrier_first_voter == NONE && IS_COUNTED(_pid) && LAST(SELF.entries) < LAST(committed_entries) ->
        CHECK(p4_barrier_covers_committed_entries, !IS_ONE_REPLY_SUFFICIENT);
        barrier_first_voter = _pid;
        barrier_required_entry = LAST(committed_entries)
    }
    :: d_step {
        barrier_first_voter != NONE && barrier_first_voter != _pid && IS_COUNTED(_pid) ->
        CHECK(p4_barrier_covers_committed_entries, LAST(SELF.entries) >= barrier_required_entry)
    }

    /* The voter answers the restarted one. */
    :: d_step {
        _pid != RESTARTED && !is_ready && (REPEATS_QUERY || !is_filter_open) && !(queried_peers & (1 << _pid)) ->
        queried_peers = queried_peers | (1 << _pid);
        queried_term = (is_filter_open -> 0 : MAX(queried_term, SELF.term));
        queried_entry = MAX(queried_entry, LAST(SELF.entries))
    }
    od
}

active proctype Environment() {
end:
    do
    :: d_step {
        !has_restarted ->
        old_term = voters[RESTARTED].term;
        old_has_voted = voters[RESTARTED].has_voted;
        old_entries = voters[RESTARTED].entries
    }
    :: d_step {
        !has_restarted ->
        follow_term(RESTARTED, old_term);
        voters[RESTARTED].has_voted = old_has_voted;
        voters[RESTARTED].entries = old_entries;
        old_term = 0; old_has_voted = 0; old_entries = 0;
        has_restarted = 1; is_filter_open = 0; is_ready = 0
    }
    :: d_step {
        ARE_REPLIES_SUFFICIENT ->
        minimum_term = (is_filter_open -> minimum_term : MAX(queried_term, voters[RESTARTED].term));
        minimum_entry = MAX(queried_entry, LAST(voters[RESTARTED].entries));
        is_filter_open = 1;
        queried_peers = 0; queried_term = 0; queried_entry = 0
    }
    /* The voter has applied a no-op that it proposed after its start. */
    :: d_step {
        (voters[RESTARTED].entries & committed_entries & entries_since_restart) ->
        is_ready = 1; entries_since_restart = 0; queried_peers = 0; queried_entry = 0
    }
    od
}
