/*
 * Release tokens: one device, its committed states across a move or a rebuild, and nodes that lag by any amount.
 *
 * A state's position is its order of commit. Its sequence number is (epoch, index), and a new epoch restarts the index.
 * Any node may have issued a command or token for any committed state, and the network replays them for ever, so the
 * device may receive each at any step. A token of another device or key generation may hold any sequence number.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define MAX_POSITION 4
#define EPOCH_UNIT 8 /* A sequence number is epoch * EPOCH_UNIT + index. */
#define LEASE_END 2  /* A release time is 0 (at once), 1 (a ramp) or 3 (a ramp beyond the lease). */

typedef DesiredState {
    byte sequence;
    bit is_curtailment;
    byte end_time
}

DesiredState states[MAX_POSITION + 1];
byte head;

byte stored_sequence;  /* Durable. */
byte lower_bound;      /* Its copy in memory. */
byte end_time;         /* Of the running curtailment; 0 without one. */

/* These exist only for the checks. */
byte held_position;
byte confirmed_position;

bit p1_no_curtailment_below_confirmed_release = 1;
bit p5_token_never_extends_curtailment = 1;
bit token_is_committed_release = 1;
bit token_ends_only_older_curtailment = 1;
bit token_ends_every_older_curtailment = 1;

#ifdef BUG_TOKEN_FOR_ANY_STATE /* token_is_committed_release */
#define HAS_TOKEN(position) (position <= head)
#else
#define HAS_TOKEN(position) (position <= head && !states[position].is_curtailment)
#endif

#ifdef BUG_TOKEN_WITHOUT_EPOCH /* p1_no_curtailment_below_confirmed_release */
#define IS_NEWER(number) (number > lower_bound || number % EPOCH_UNIT > lower_bound % EPOCH_UNIT)
#else
#define IS_NEWER(number) (number > lower_bound)
#endif

#ifdef BUG_RAMP_REPLACES_END /* p5_token_never_extends_curtailment */
#define SHORTEN_END(time) (time)
#else
#define SHORTEN_END(time) (time < end_time -> time : end_time)
#endif

inline commit_state(number, curtails, time) {
    head < MAX_POSITION ->
    states[head + 1].sequence = number;
    head++;
    states[head].is_curtailment = curtails;
    states[head].end_time = time
}

/* A position above the head stands for a token that belongs to no committed state of this device. */
inline apply_token(position, number, time) {
    if
    :: IS_NEWER(number) ->
        CHECK(token_is_committed_release, position <= head && !states[position].is_curtailment);
        CHECK(token_ends_only_older_curtailment, end_time == 0 || held_position < position);
        CHECK(p5_token_never_extends_curtailment, SHORTEN_END(time) <= end_time);
        lower_bound = number;
#ifdef BUG_TOKEN_ONLY_IN_MEMORY /* p1_no_curtailment_below_confirmed_release */
#else
        stored_sequence = number;
#endif
        end_time = SHORTEN_END(time);
        confirmed_position = MAX(confirmed_position, position)
    :: else
    fi
}

/* A release command has the effect of its token, so it needs no step of its own. */
inline receive_token(position) {
    HAS_TOKEN(position) ->
    apply_token(position, states[position].sequence, states[position].end_time);
    CHECK(token_ends_every_older_curtailment,
        position < confirmed_position || end_time <= states[position].end_time)
}

/* An equal sequence number resumes after a reboot. */
inline receive_curtailment(position) {
    position <= head && states[position].is_curtailment && states[position].sequence >= lower_bound ->
    CHECK(p1_no_curtailment_below_confirmed_release, position >= confirmed_position);
    lower_bound = states[position].sequence;
    stored_sequence = lower_bound;
    end_time = LEASE_END;
    held_position = position;
    confirmed_position = position
}

#define NEXT_SEQUENCE (states[head].sequence + 1)

active proctype Region() {
end:
    do
    :: d_step { commit_state(NEXT_SEQUENCE, 1, LEASE_END) }
    :: d_step { commit_state(NEXT_SEQUENCE, 0, 0) }
    :: d_step { commit_state(NEXT_SEQUENCE, 0, 1) }
    /* Entries for other devices leave gaps. */
    :: d_step { states[head].sequence % EPOCH_UNIT < 2 && head < MAX_POSITION -> commit_state(NEXT_SEQUENCE + 2, 0, 3) }
    /* An adoption or a rebuild starts with a release. */
    :: d_step { commit_state((states[head].sequence / EPOCH_UNIT + 1) * EPOCH_UNIT + 1, 0, 0) }
    od
}

active proctype Device() {
end:
    do
    :: d_step { receive_curtailment(1) }
    :: d_step { receive_curtailment(2) }
    :: d_step { receive_curtailment(3) }
    :: d_step { receive_curtailment(4) }
    :: d_step { receive_token(1) }
    :: d_step { receive_token(2) }
    :: d_step { receive_token(3) }
    :: d_step { receive_token(4) }
    /* A reboot. */
    :: d_step { end_time = 0; held_position = 0; lower_bound = stored_sequence }
#ifdef BUG_UNCOMMITTED_OR_FOREIGN_TOKEN /* token_is_committed_release */
    :: d_step { head < MAX_POSITION -> apply_token(head + 1, NEXT_SEQUENCE, 0) }
#endif
    od
}
