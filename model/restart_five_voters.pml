/*
 * Five Raft voters. Voter 0 restarts with an old or empty disk, and voter 4 never answers its queries, although it may
 * still campaign or lead: it is paused, or cut off from voter 0 alone.
 *
 * With VOTER_COUNT=6, voter 5 is silent too, as after the loss of one of three zones. Four of six voters include three of
 * the first five, so the search of five voters also covers six, even if voter 5 forgets every vote and entry.
 *
 * The leader of term t appends one entry, so a log is a bit set of terms. A leader keeps counting an acknowledgement
 * that its giver has forgotten, for any length of time. Voters 1 and 4 campaign; voters 2 and 3 would act like voter 1.
 *
 * One rule depends on clock rates: a candidate counts no vote after its election timeout, and the restarted voter waits
 * longer than that before its first query. The step that sets have_old_elections_ended stands for it.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#ifndef MAX_TERM
#define MAX_TERM 2 /* 2 or 3 */
#endif

#ifndef VOTER_COUNT
#define VOTER_COUNT 5 /* 5 or 6 */
#endif

#ifdef BUG_TWO_REPLIES_SUFFICE /* one_leader_per_term */
#define ANSWERING_PEERS 6
#else
#define ANSWERING_PEERS 14
#endif

#define RESTARTED 0
#define SILENT 4

mtype = { FOLLOWER, CANDIDATE, LEADER };

typedef Voter {
    byte term;
    bit has_voted;
    byte entries;
    byte fenced_term;  /* The voter refuses appends up to this term. */
    mtype role = FOLLOWER;
    byte supporters    /* A candidate's votes, or the voters that acknowledged a leader's entry. */
}

Voter voters[VOTER_COUNT];
byte committed_entries;

/* The state to which the disk of the restarted voter reverts. */
byte old_term;
bit old_has_voted;
byte old_entries;

bit has_restarted;
bit have_old_elections_ended;
bit is_filter_open = 1;
byte old_candidates;  /* Those whose election began before the restart. */
byte term_to_fence;   /* 0 until the first round of replies has been insufficient. */
byte queried_peers;
byte queried_term;
byte queried_entry;
byte queried_leader_term;
bit has_unfenced_reply;
byte minimum_term;
byte minimum_entry;

/* This exists only for the checks. */
byte terms_with_leader;

bit one_leader_per_term = 1;
bit p3_committed_entry_survives = 1;

#define SELF voters[_pid]
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) + ((set) >> 5))
#define IS_MAJORITY(set) (COUNT(set) > VOTER_COUNT / 2)
/* The term of the last entry of a set, or 0. */
#define LAST(set) (((set) > 0) + ((set) > 1) + ((set) > 3))

#ifdef BUG_NO_TERM_FENCE /* p3_committed_entry_survives */
#define ARE_REPLIES_SUFFICIENT true
#else
#define ARE_REPLIES_SUFFICIENT (queried_leader_term == queried_term || !has_unfenced_reply)
#endif

#ifdef BUG_LATE_VOTE_COUNTS /* one_leader_per_term */
#define IS_COUNTING_VOTES true
#else
#define IS_COUNTING_VOTES !(have_old_elections_ended && (old_candidates & (1 << _pid)))
#endif

#define IS_OPEN(n) (n != RESTARTED || is_filter_open)
#define MAY_VOTE(n) (IS_OPEN(n) && (n != RESTARTED || (SELF.term > minimum_term && LAST(SELF.entries) >= minimum_entry)))
#define MAY_APPEND(n) (IS_OPEN(n) && (n != RESTARTED || SELF.term >= minimum_term) && SELF.term > voters[n].fenced_term)
#define IS_NEEDED(n) (n != _pid && !IS_MAJORITY(SELF.supporters))

inline follow_term(n, new_term) {
    voters[n].has_voted = (voters[n].term == new_term && voters[n].has_voted);
    voters[n].term = new_term;
    voters[n].role = FOLLOWER;
    voters[n].supporters = 0;
    old_candidates = old_candidates & ~(1 << n)
}

inline request_vote(n) {
    SELF.role == CANDIDATE && n != _pid && MAY_VOTE(n) && LAST(SELF.entries) >= LAST(voters[n].entries) &&
        (voters[n].term < SELF.term || (voters[n].term == SELF.term && !voters[n].has_voted)) ->
    follow_term(n, SELF.term);
    voters[n].has_voted = 1;
    SELF.supporters = (IS_NEEDED(n) && IS_COUNTING_VOTES -> SELF.supporters | (1 << n) : SELF.supporters)
}

inline replicate_log(n) {
    SELF.role == LEADER && n != _pid && voters[n].term <= SELF.term && MAY_APPEND(n) ->
    follow_term(n, SELF.term);
    voters[n].entries = SELF.entries;
    SELF.supporters = (IS_NEEDED(n) -> SELF.supporters | (1 << n) : SELF.supporters)
}

active [VOTER_COUNT] proctype RaftVoter() {
end:
    do
    :: d_step {
        (_pid == 1 || _pid == SILENT) && SELF.term < MAX_TERM ->
        follow_term(_pid, SELF.term + 1);
        SELF.has_voted = 1; SELF.role = CANDIDATE; SELF.supporters = 1 << _pid
    }
    :: d_step { request_vote(0) }
    :: d_step { request_vote(1) }
    :: d_step { request_vote(2) }
    :: d_step { request_vote(3) }
    :: d_step { request_vote(4) }
#if VOTER_COUNT > 5
    :: d_step { request_vote(5) }
#endif
    :: d_step {
        SELF.role == CANDIDATE && IS_MAJORITY(SELF.supporters) ->
        CHECK(one_leader_per_term, !(terms_with_leader & (1 << SELF.term)));
        terms_with_leader = terms_with_leader | (1 << SELF.term);
        old_candidates = old_candidates & ~(1 << _pid);
        SELF.role = LEADER;
        SELF.entries = SELF.entries | (1 << (SELF.term - 1));
        SELF.supporters = 1 << _pid
    }
    :: d_step { replicate_log(0) }
    :: d_step { replicate_log(1) }
    :: d_step { replicate_log(2) }
    :: d_step { replicate_log(3) }
    :: d_step { replicate_log(4) }
#if VOTER_COUNT > 5
    :: d_step { replicate_log(5) }
#endif
    :: d_step {
        SELF.role == LEADER && IS_MAJORITY(SELF.supporters) ->
        /* Of two committed logs, one is a prefix of the other. */
        CHECK(p3_committed_entry_survives,
            (SELF.entries | committed_entries) == MAX(SELF.entries, committed_entries));
        committed_entries = committed_entries | SELF.entries
    }

    /* The voter answers the restarted one. An earlier fence would only remove behaviors, so both are one step. */
    :: d_step {
        (ANSWERING_PEERS & ~queried_peers & (1 << _pid)) && have_old_elections_ended && !is_filter_open ->
        SELF.fenced_term = term_to_fence;
        queried_peers = queried_peers | (1 << _pid);
        queried_term = MAX(queried_term, SELF.term);
        queried_entry = MAX(queried_entry, LAST(SELF.entries));
        queried_leader_term = (SELF.role == LEADER -> MAX(queried_leader_term, SELF.term) : queried_leader_term);
        has_unfenced_reply = (term_to_fence == 0)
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
        voters[RESTARTED].term = old_term;
        voters[RESTARTED].has_voted = old_has_voted;
        voters[RESTARTED].entries = old_entries;
        old_term = 0; old_has_voted = 0; old_entries = 0;
        old_candidates = (voters[1].role == CANDIDATE) << 1 | (voters[SILENT].role == CANDIDATE) << SILENT;
        has_restarted = 1; is_filter_open = 0
    }
    :: d_step { has_restarted && !have_old_elections_ended -> have_old_elections_ended = 1 }
    :: d_step {
        queried_peers == ANSWERING_PEERS ->
        queried_term = MAX(queried_term, voters[RESTARTED].term);
        if
        :: ARE_REPLIES_SUFFICIENT ->
            minimum_term = queried_term;
            minimum_entry = MAX(queried_entry, LAST(voters[RESTARTED].entries));
            is_filter_open = 1;
            term_to_fence = 0
        :: else -> term_to_fence = queried_term
        fi;
        queried_peers = 0; queried_term = 0; queried_entry = 0; queried_leader_term = 0; has_unfenced_reply = 0
    }
    od
}
