/*
 * Curtailment periods: one device with a rest, an event, and a second one of higher priority that may displace it.
 *
 * The device may receive any issued state at any later time, or never. A confirmation is observed in one step and logged
 * in a later one, or lost. A state's position is its order of commit, and each curtailment has one period.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define MAX_POSITION 4
#define MAX_TIME 6
#define LEASE 2
#define REST 2

typedef DesiredState {
    byte event;      /* 0 in a release. */
    byte start;
    byte expiry;
    byte start_by;   /* 0: none. */
    byte period_end  /* The expiry, until a logged confirmation lowers it. */
}

DesiredState states[MAX_POSITION + 1];
byte head;
byte time = 1;
byte observed_position; /* Of the confirmation that the leader is about to log; 0 without one. */
byte logged_position;   /* Of the last logged confirmation. */

byte applied_position;
byte running_event;     /* 0 while the appliance is not curtailed. */

/* These exist only for the checks. */
byte last_event;
byte last_end;

byte position;
byte latest_end;

bit period_contains_curtailment = 1;
bit rest_separates_events = 1;

#ifdef BUG_DEVICE_IGNORES_START_BY /* rest_separates_events */
#define MAY_START(state) true
#else
#define MAY_START(state) (state.start_by == 0 || time < state.start_by)
#endif

#ifdef BUG_CONFIRMATION_WITHOUT_INDEX /* period_contains_curtailment */
#define CONFIRMED_POSITION head
#else
#define CONFIRMED_POSITION observed_position
#endif

/* A device that its event has added again is in a break until it has that command. */
#ifdef BUG_DISPLACES_INTERRUPTED_DEVICE /* rest_separates_events */
#define IS_INTERRUPTED false
#else
#define IS_INTERRUPTED (head > 1 && logged_position < head)
#endif

inline shorten_periods(superseding_position) {
    for (position : 1 .. MAX_POSITION) {
        if
        :: position < superseding_position && states[position].period_end > time -> states[position].period_end = time
        :: else
        fi
    }
    latest_end = 0;
    for (position : 1 .. MAX_POSITION) {
        latest_end = MAX(latest_end, states[position].period_end)
    }
    position = 0
}

inline issue_curtailment(new_event, new_start_by) {
    states[head + 1].start_by = new_start_by;
    head++;
    states[head].event = new_event;
    states[head].start = time;
    states[head].expiry = time + LEASE;
    states[head].period_end = time + LEASE;
    latest_end = time + LEASE
}

active proctype region_and_device() {
end:
    do
    :: d_step { head < MAX_POSITION && states[head].event == 0 -> issue_curtailment(1, 0) }
    :: d_step { head < MAX_POSITION && states[head].event == 1 ->
        head++;
#ifdef BUG_RELEASE_SHORTENS_PERIOD /* period_contains_curtailment */
        shorten_periods(head)
#endif
    }
    :: d_step { head < MAX_POSITION && states[head].event != 2 && (head == 0 || latest_end + REST <= time) ->
        issue_curtailment(2, 0)
    }
    :: d_step { head < MAX_POSITION && states[head].event == 1 && time < states[head].expiry && !IS_INTERRUPTED ->
        issue_curtailment(2, states[head].expiry)
    }
    :: d_step { applied_position == head && observed_position != head -> observed_position = head }
    :: d_step { observed_position > 0 ->
        shorten_periods(CONFIRMED_POSITION);
        logged_position = observed_position;
        observed_position = 0
    }
    :: atomic { applied_position < head ->
        /* The device skips any number of states. */
        do
        :: applied_position + 1 < head -> applied_position++
        :: break
        od;
        applied_position++;
        if
        :: time < states[applied_position].expiry && (running_event != 0 || MAY_START(states[applied_position])) ->
            CHECK(rest_separates_events,
                  running_event != 0 || last_event == 0 || last_event == states[applied_position].event
                      || last_end + REST <= time);
            running_event = states[applied_position].event;
            last_event = running_event;
            last_end = time
        :: else -> running_event = 0
        fi
    }
    :: d_step { time < MAX_TIME ->
        if
        :: running_event != 0 ->
            CHECK(period_contains_curtailment,
                  states[applied_position].start <= time && time < states[applied_position].period_end);
            last_end = time + 1;
            running_event = (last_end < states[applied_position].expiry -> running_event : 0)
        :: else
        fi;
        time++
    }
    od
}
