/*
 * The batch adapter: one device at a vendor that has no fencing token.
 *
 * A request may fail before or after its effect, or be processed at any time within its lifetime. The adapter may pause
 * between reading a directive and sending it, and may restart at any step.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define UNKNOWN 2

mtype = { CERTAIN, IN_LIFETIME, AWAITING_LIST };

bit is_desired;            /* The cell's directive is a curtailment. */
bit is_held;               /* The vendor has a curtailment. */
bit is_delayed[2];         /* A failed release, or curtailment, that the vendor may still process. */
bit is_release_confirmed;

byte listed;               /* What the adapter knows of is_held. */
byte outgoing = UNKNOWN;   /* The request that it is writing. */
mtype uncertainty = CERTAIN;

bit confirmed_release_holds = 1;

#ifdef BUG_CONFIRM_IN_LIFETIME /* confirmed_release_holds */
#define MAY_CONFIRM true
#else
#ifdef BUG_CONFIRM_WITHOUT_LIST /* confirmed_release_holds */
#define MAY_CONFIRM (uncertainty != IN_LIFETIME)
#else
#define MAY_CONFIRM (uncertainty == CERTAIN)
#endif
#endif

active proctype Adapter() {
end:
    do
    :: d_step { outgoing == UNKNOWN -> listed = is_held; uncertainty = (uncertainty == AWAITING_LIST -> CERTAIN : uncertainty) }
    :: d_step { outgoing == UNKNOWN && listed == 1 - is_desired -> outgoing = is_desired }
    :: d_step { outgoing != UNKNOWN -> is_held = outgoing; listed = UNKNOWN; outgoing = UNKNOWN }
    :: d_step { /* A failure. */
           outgoing != UNKNOWN ->
           is_delayed[outgoing] = 1;
           uncertainty = (outgoing -> IN_LIFETIME : uncertainty);
           listed = UNKNOWN;
           outgoing = UNKNOWN
       }
    :: d_step { outgoing == UNKNOWN && !is_desired && listed == 0 && MAY_CONFIRM -> is_release_confirmed = 1 }
    :: d_step { /* A restart. */
           is_delayed[1] = is_delayed[1] || outgoing == 1;
           outgoing = UNKNOWN;
           listed = UNKNOWN;
#ifdef BUG_NO_WAIT_AFTER_RESTART /* confirmed_release_holds */
           uncertainty = CERTAIN
#else
           uncertainty = IN_LIFETIME
#endif
       }
    od
}

active proctype Environment() {
end:
    do
    :: d_step { is_desired = !is_desired; is_release_confirmed = 0 }
    :: d_step { is_delayed[0] -> is_delayed[0] = 0; is_held = 0 }
    :: d_step { is_delayed[1] -> is_delayed[1] = 0; is_held = 1 }
    :: d_step { uncertainty == IN_LIFETIME -> uncertainty = AWAITING_LIST; is_delayed[1] = 0 }
    :: d_step { CHECK(confirmed_release_holds, !is_release_confirmed || !is_held) }
    od
}
