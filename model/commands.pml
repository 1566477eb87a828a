/*
 * One device, one event and the nodes of one cell: sequence numbers, read barriers, the cancel race and exemptions.
 *
 * The committed log is an array of states, and each node has applied any prefix of it. A round is planned from any
 * earlier state, as by a deposed leader. The network is a set of sequence numbers, so it loses, duplicates and reorders.
 * Time appears only as order: a wait is enabled once everything that it outlasts has expired.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#ifndef GATEWAY_COUNT
#define GATEWAY_COUNT 1 /* 1 or 2 */
#endif

#define MAX_INDEX 4
#define CANCELLED 0
#define NO_BARRIER 255

typedef LogState {
    byte sequence;      /* The index of the last entry that changed the desired state. */
    bit is_curtailed;
    byte revision = 1;  /* Revision 2 lowers the target, so that the device is not needed. */
    byte round_count;
    bit is_exempt
}

typedef Node {
    byte applied_index;
    byte barrier_index = NO_BARRIER  /* The commit index at the start of a barrier whose send window is open. */
}

LogState states[MAX_INDEX + 1];
byte commit_index;
Node nodes[GATEWAY_COUNT];

/* Bit sets of the sequence numbers in transit. */
byte curtailments;
byte releases;

byte stored_sequence;

byte cancel_index;
byte exemption_index;
bit is_cancel_acknowledged;
bit is_exemption_acknowledged;

/* These exist only for the checks. */
byte highest_applied_sequence;
byte sent_curtailments;
byte sent_releases;

bit p1_no_older_command = 1;
bit p2_one_content_per_sequence = 1;
bit p4_no_curtailment_sent_after_acknowledgement = 1;
bit p6_exempt_device_not_curtailed = 1;
bit stale_round_has_no_effect = 1;

#define HEAD states[commit_index]
#define APPLIED(n) states[nodes[n].applied_index]
#define HAS_CAPACITY (commit_index < MAX_INDEX)

#ifdef BUG_NO_READ_BARRIER /* p4_no_curtailment_sent_after_acknowledgement */
#define IS_CURRENT(n) true
#else
#define IS_CURRENT(n) (nodes[n].barrier_index <= nodes[n].applied_index)
#endif

#ifdef BUG_NO_SEND_WINDOW_WAIT /* p4_no_curtailment_sent_after_acknowledgement */
#define HAS_SEND_WINDOW_PASSED(index) true
#else
#define HAS_SEND_WINDOW_PASSED(index) \
    (nodes[0].barrier_index >= index && nodes[GATEWAY_COUNT - 1].barrier_index >= index)
#endif

#ifdef BUG_ACKNOWLEDGE_BEFORE_COMMIT /* p4_no_curtailment_sent_after_acknowledgement */
#define IS_CANCEL_COMMITTED true
#else
#define IS_CANCEL_COMMITTED (cancel_index > 0)
#endif

#ifdef BUG_NO_TRANSIT_WAIT /* p6_exempt_device_not_curtailed */
#define IS_RELEASE_SETTLED true
#else
#define IS_RELEASE_SETTLED (highest_applied_sequence >= HEAD.sequence || curtailments == 0)
#endif

#ifdef BUG_NO_REVISION_CHECK /* stale_round_has_no_effect */
#define IS_SAME_REVISION(plan_index) true
#else
#define IS_SAME_REVISION(plan_index) (states[plan_index].revision == HEAD.revision)
#endif

#ifdef BUG_NO_PREVIOUS_ROUND_CHECK /* stale_round_has_no_effect */
#define IS_NEXT_ROUND(plan_index) true
#else
#define IS_NEXT_ROUND(plan_index) (states[plan_index].round_count == HEAD.round_count)
#endif

#ifdef BUG_EXEMPTION_CHECKED_ONLY_BY_PLANNER /* p4_no_curtailment_sent_after_acknowledgement */
#define IS_ELIGIBLE(plan_index) (!states[plan_index].is_exempt)
#else
#define IS_ELIGIBLE(plan_index) (!HEAD.is_exempt)
#endif

#ifdef BUG_DEVICE_ACCEPTS_ANY_SEQUENCE /* p1_no_older_command */
#define IS_NEWER(sequence) true
#else
#define IS_NEWER(sequence) (sequence > stored_sequence)
#endif

inline append_entry() {
    states[commit_index + 1].sequence = HEAD.sequence;
    states[commit_index + 1].is_curtailed = HEAD.is_curtailed;
    states[commit_index + 1].revision = HEAD.revision;
    states[commit_index + 1].round_count = HEAD.round_count;
    states[commit_index + 1].is_exempt = HEAD.is_exempt;
    commit_index++
}

inline set_desired_state(value) {
    HEAD.sequence = (HEAD.is_curtailed != value -> commit_index : HEAD.sequence);
    HEAD.is_curtailed = value
}

inline send_command(number, is_curtailment) {
    if
    :: is_curtailment ->
        CHECK(p4_no_curtailment_sent_after_acknowledgement, !is_cancel_acknowledged && !is_exemption_acknowledged);
        curtailments = curtailments | (1 << (number));
        sent_curtailments = sent_curtailments | curtailments
    :: else ->
        releases = releases | (1 << (number));
        sent_releases = sent_releases | releases
    fi;
    CHECK(p2_one_content_per_sequence, (sent_curtailments & sent_releases) == 0)
}

/* The planner adds the device if it is needed and released, and otherwise releases it. */
inline apply_round(plan_index) {
    plan_index <= commit_index && states[plan_index].revision != CANCELLED && HAS_CAPACITY &&
        IS_SAME_REVISION(plan_index) && IS_NEXT_ROUND(plan_index) ->
    append_entry();
    set_desired_state(
        (states[plan_index].revision == 1 && !states[plan_index].is_curtailed && IS_ELIGIBLE(plan_index)));
    /* A round neither undoes an amend or a cancel, nor overwrites a round that its planner did not see. */
    CHECK(stale_round_has_no_effect,
        (!HEAD.is_curtailed || HEAD.revision == 1) && states[plan_index].round_count == HEAD.round_count);
    HEAD.round_count++
}

active [GATEWAY_COUNT] proctype CellNode() {
end:
    do
    :: d_step { nodes[_pid].applied_index < commit_index -> nodes[_pid].applied_index++ }
    :: d_step { nodes[_pid].barrier_index = commit_index }
    :: d_step { nodes[_pid].barrier_index = NO_BARRIER }
    /* A push and a reply are the same step. A release needs no barrier. */
    :: d_step {
        !APPLIED(_pid).is_curtailed || IS_CURRENT(_pid) ->
        send_command(APPLIED(_pid).sequence, APPLIED(_pid).is_curtailed)
    }
#ifdef BUG_SEND_BEFORE_COMMIT /* p2_one_content_per_sequence */
    :: d_step { APPLIED(_pid).is_curtailed -> send_command(nodes[_pid].applied_index + 1, false) }
#endif
    od
}

active proctype Leader() {
end:
    do
    :: d_step { apply_round(0) }
    :: d_step { apply_round(1) }
    :: d_step { apply_round(2) }
    :: d_step { apply_round(3) }
    /* A renewal. */
    :: d_step { HEAD.is_curtailed && HAS_CAPACITY -> append_entry(); HEAD.sequence = commit_index }
    od
}

active proctype Operator() {
end:
    do
    :: d_step { HAS_CAPACITY && HEAD.revision == 1 -> append_entry(); HEAD.revision = 2 }
    :: d_step {
        HAS_CAPACITY && cancel_index == 0 ->
        append_entry(); HEAD.revision = CANCELLED; set_desired_state(0); cancel_index = commit_index
    }
    :: d_step {
        HAS_CAPACITY && exemption_index == 0 ->
        append_entry(); HEAD.is_exempt = 1; set_desired_state(0); exemption_index = commit_index
    }
    :: d_step { IS_CANCEL_COMMITTED && HAS_SEND_WINDOW_PASSED(cancel_index) -> is_cancel_acknowledged = 1 }
    :: d_step {
        exemption_index > 0 && HAS_SEND_WINDOW_PASSED(exemption_index) && IS_RELEASE_SETTLED ->
        is_exemption_acknowledged = 1
    }
    od
}

inline receive_command(sequence) {
    ((curtailments | releases) & (1 << sequence)) && IS_NEWER(sequence) ->
    CHECK(p1_no_older_command, sequence >= highest_applied_sequence);
    CHECK(p6_exempt_device_not_curtailed, !(is_exemption_acknowledged && (curtailments & (1 << sequence))));
    stored_sequence = sequence;
    highest_applied_sequence = sequence
}

active proctype Device() {
end:
    do
    :: d_step { receive_command(1) }
    :: d_step { receive_command(2) }
    :: d_step { receive_command(3) }
    :: d_step { receive_command(4) }
    /* Every curtailment in transit passes its deliver_by. */
    :: d_step { curtailments = 0 }
#ifdef BUG_SEQUENCE_ONLY_IN_MEMORY /* p1_no_older_command */
    :: d_step { stored_sequence = 0 }
#endif
    od
}
