/*
 * The connector link: one charger, two connector processes, and nodes that lag by any amount.
 *
 * The charger has no sequence numbers, and applies whatever arrives on its present connection. A process stores nothing
 * durably. A state's position is its order of commit: odd ones are curtailments, even ones releases, and the last is an
 * exemption. The network may push any committed state at any step. A sync returns a state that is at least as new as the
 * head at its start.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define EXEMPTION_POSITION 4
#define NONE 255
#define IS_CURTAILMENT(position) (position % 2 == 1)

typedef Attachment {
    bit is_attached;
    bit has_synced;
    bit is_fresh;              /* The send timeout of the newest state has not passed. */
    byte newest;
    byte barrier = NONE;       /* The head when the outstanding sync started. */
    byte in_transit = NONE;    /* The command on the connection. */
    byte unconfirmed = NONE    /* The command whose answer is on the connection. */
}

Attachment attachments[2];
byte head;
byte connection = NONE; /* The process that has the charger's present connection. */
byte applied;
byte confirmed;         /* The highest position that the cell has heard of. */
byte settled;           /* Every send timeout of an older state has passed. */
bit is_acknowledged;

bit p1_applies_in_order = 1;
bit p4_no_curtailment_after_send_timeout = 1;
bit p6_no_curtailment_after_acknowledgement = 1;

#ifdef BUG_SEND_BEFORE_FIRST_SYNC /* p1_applies_in_order */
#define HAS_STATE(attachment) attachment.is_attached
#else
#define HAS_STATE(attachment) attachment.has_synced
#endif

#ifdef BUG_SYNC_WITHOUT_BARRIER /* p1_applies_in_order */
#define BARRIER_POSITION 0
#else
#define BARRIER_POSITION head
#endif

#ifdef BUG_LAST_STATE_WINS /* p1_applies_in_order */
#define IS_ACCEPTED(attachment, position) true
#else
#define IS_ACCEPTED(attachment, position) (position >= attachment.newest)
#endif

#ifdef BUG_NO_SEND_TIMEOUT /* p4_no_curtailment_after_send_timeout */
#define MAY_SEND(attachment) true
#else
#define MAY_SEND(attachment) (attachment.is_fresh || !IS_CURTAILMENT(attachment.newest))
#endif

#ifdef BUG_ACKNOWLEDGE_AFTER_SEND_TIMEOUT /* p6_no_curtailment_after_acknowledgement */
#define MAY_ACKNOWLEDGE (settled == EXEMPTION_POSITION)
#else
#define MAY_ACKNOWLEDGE (confirmed == EXEMPTION_POSITION)
#endif

inline reset_attachment(attachment) {
    attachment.is_attached = 0;
#ifdef BUG_STATE_OUTLIVES_CONNECTION /* p1_applies_in_order */
#else
    attachment.has_synced = 0;
    attachment.is_fresh = 0;
    attachment.newest = 0;
#endif
    attachment.barrier = NONE;
    attachment.in_transit = NONE;
    attachment.unconfirmed = NONE
}

inline receive_state(attachment, position) {
    if
    :: IS_ACCEPTED(attachment, position) -> attachment.newest = position; attachment.is_fresh = position >= settled
    :: else
    fi
}

#define OWN attachments[_pid]

active [2] proctype Connector() {
end:
    do
    /* The charger dials this process, and reads no more from the other, which keeps its attachment, and does not know. */
    :: d_step { reset_attachment(OWN); OWN.is_attached = 1; connection = _pid; attachments[1 - _pid].in_transit = NONE }
    /* A crash. What the process has written may still arrive. */
    :: d_step { OWN.is_attached -> OWN.is_attached = 0; OWN.has_synced = 0; OWN.barrier = NONE }
    :: d_step { OWN.is_attached && OWN.barrier == NONE -> OWN.barrier = BARRIER_POSITION }
    :: d_step { OWN.barrier != NONE -> receive_state(OWN, OWN.barrier); OWN.barrier = NONE; OWN.has_synced = 1 }
    :: d_step { OWN.is_attached && head >= 1 -> receive_state(OWN, 1) }
    :: d_step { OWN.is_attached && head >= 2 -> receive_state(OWN, 2) }
    :: d_step { OWN.is_attached && head >= 3 -> receive_state(OWN, 3) }
    :: d_step { OWN.is_attached && head >= 4 -> receive_state(OWN, 4) }
    :: d_step {
        HAS_STATE(OWN) && MAY_SEND(OWN) && OWN.in_transit == NONE && OWN.unconfirmed == NONE ->
        CHECK(p4_no_curtailment_after_send_timeout, !IS_CURTAILMENT(OWN.newest) || OWN.newest >= settled);
#ifdef BUG_CONFIRM_AT_SEND /* p6_no_curtailment_after_acknowledgement */
        confirmed = MAX(confirmed, OWN.newest);
#endif
        OWN.in_transit = (connection == _pid -> OWN.newest : NONE)
    }
    :: d_step {
        OWN.in_transit != NONE ->
        CHECK(p1_applies_in_order, OWN.in_transit >= applied);
        applied = OWN.in_transit;
        CHECK(p6_no_curtailment_after_acknowledgement, !(is_acknowledged && IS_CURTAILMENT(applied)));
        OWN.unconfirmed = applied;
        OWN.in_transit = NONE
    }
    :: d_step { OWN.is_attached && OWN.unconfirmed != NONE -> confirmed = MAX(confirmed, OWN.unconfirmed); OWN.unconfirmed = NONE }
    od
}

active proctype Cell() {
end:
    do
    :: d_step { head < EXEMPTION_POSITION -> head++ }
    :: d_step {
        settled = head;
        attachments[0].is_fresh = 0;
        attachments[1].is_fresh = 0
    }
    :: d_step {
        MAY_ACKNOWLEDGE ->
        is_acknowledged = 1;
        CHECK(p6_no_curtailment_after_acknowledgement, !IS_CURTAILMENT(applied))
    }
    od
}
