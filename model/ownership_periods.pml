/*
 * One device that moves between two regions, and the list of its ownership periods at each site. Time counts reading
 * intervals. A list is an array with the owner of each interval, or NONE from its end on.
 *
 * Every curtailment and every stored reading must lie in a period of its region. That gives P7 across moves.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define INTERVAL_COUNT 5
#define LEASE_LENGTH 2
#define MAX_MOVE_COUNT 3
#define NONE 2

mtype = { IDLE, REQUESTED, RELEASED, CLOSED, APPENDED };

typedef Region {
    byte owners[INTERVAL_COUNT];
    bit is_commanding;
    byte start_time;
    byte release_time;
    /* The latest expiry that the region has issued, unless the device has confirmed its release. */
    byte curtailment_end_time
}

Region regions[2];
byte center_owners[INTERVAL_COUNT];
byte present_time;

/* The move in progress. */
mtype phase = IDLE;
bit source;
byte proposed_end_time;
byte move_count;

/* The curtailment that the device holds. */
byte commanding_region = NONE;
byte expiry_time;

/* These exist only for the checks. Each element has one bit per region. */
byte curtailing_regions[INTERVAL_COUNT];
byte storing_regions[INTERVAL_COUNT];
hidden byte interval_index;

bit p7_curtailment_lies_in_period = 1;
bit p7_reading_is_at_owner = 1;

#define SELF regions[_pid]
#define IS_SOURCE (phase != IDLE && source == _pid)

#ifdef BUG_END_PROPOSED_WITH_RELEASE /* p7_reading_is_at_owner */
#define PROPOSING_PHASE REQUESTED
#define MAY_SELECT_DURING_REQUEST (phase != REQUESTED)
#else
#define PROPOSING_PHASE RELEASED
#define MAY_SELECT_DURING_REQUEST true
#endif

#ifdef BUG_END_IGNORES_LEASE /* p7_curtailment_lies_in_period */
#define CURTAILMENT_END_TIME 0
#else
#define CURTAILMENT_END_TIME SELF.curtailment_end_time
#endif

#ifdef BUG_SELECTION_BEFORE_START /* p7_curtailment_lies_in_period */
#define HAS_PERIOD_STARTED true
#else
#define HAS_PERIOD_STARTED (present_time >= SELF.start_time)
#endif

#ifdef BUG_UPLOAD_BEFORE_CLOSE /* p7_reading_is_at_owner */
#define IS_OWNER_FINAL(time) true
#else
#define IS_OWNER_FINAL(time) (!(IS_SOURCE && phase == RELEASED) || time <= SELF.release_time)
#endif

#ifdef BUG_FUTURE_READING_STORED /* p7_reading_is_at_owner */
#define HAS_STARTED(time) true
#else
#define HAS_STARTED(time) (time <= present_time)
#endif

/* An upload or an imported row. An outbox only delays the reading, since the sender has fixed its destination. */
#define STORE_READING(time) d_step { \
    HAS_STARTED(time) && IS_OWNER_FINAL(time) && SELF.owners[time] != NONE -> \
    storing_regions[time] = storing_regions[time] | (1 << SELF.owners[time]) }

active [2] proctype Cell() {
    d_step {
        SELF.is_commanding = (_pid == 0);
        for (interval_index : 0 .. INTERVAL_COUNT - 1) { SELF.owners[interval_index] = (_pid == 0 -> 0 : NONE) }
        skip
    }
end:
    do
    /* A round or a renewal reaches the device. */
    :: d_step {
        SELF.is_commanding && HAS_PERIOD_STARTED && MAY_SELECT_DURING_REQUEST ->
        SELF.curtailment_end_time = present_time + LEASE_LENGTH; commanding_region = _pid; expiry_time = SELF.curtailment_end_time
    }

    /* The device confirms its release. */
    :: d_step { commanding_region == _pid && !SELF.is_commanding -> commanding_region = NONE; SELF.curtailment_end_time = 0 }

    /* The steps of a move: request, release, proposal of the end, its commit, the center's append, and the adoption. */
    :: d_step { SELF.is_commanding && phase == IDLE && move_count < MAX_MOVE_COUNT -> phase = REQUESTED; source = _pid; move_count++ }
    :: d_step { IS_SOURCE && phase == REQUESTED -> phase = RELEASED; SELF.is_commanding = 0; SELF.release_time = present_time }
    :: d_step {
        IS_SOURCE && phase == PROPOSING_PHASE && proposed_end_time == 0 ->
        proposed_end_time = MAX(MAX(present_time + 1, CURTAILMENT_END_TIME), SELF.start_time)
    }
    :: d_step {
        IS_SOURCE && phase == RELEASED && proposed_end_time > 0 ->
        for (interval_index : proposed_end_time .. INTERVAL_COUNT - 1) { SELF.owners[interval_index] = NONE }
        phase = CLOSED; SELF.release_time = 0
    }
    :: d_step {
        IS_SOURCE && phase == CLOSED ->
        for (interval_index : proposed_end_time .. INTERVAL_COUNT - 1) { center_owners[interval_index] = 1 - source }
        phase = APPENDED
    }
    :: d_step {
        phase == APPENDED && source != _pid ->
        for (interval_index : 0 .. INTERVAL_COUNT - 1) { SELF.owners[interval_index] = center_owners[interval_index] }
        SELF.is_commanding = 1; SELF.start_time = proposed_end_time; proposed_end_time = 0; phase = IDLE
    }

    :: STORE_READING(0)
    :: STORE_READING(1)
    :: STORE_READING(2)
    :: STORE_READING(3)
    :: STORE_READING(4)
    od
}

active proctype Environment() {
end:
    do
    :: d_step { present_time < INTERVAL_COUNT - 1 -> present_time++ }
    :: d_step {
        commanding_region != NONE && present_time < expiry_time ->
        curtailing_regions[present_time] = curtailing_regions[present_time] | (1 << commanding_region)
    }
    :: d_step {
        for (interval_index : 0 .. INTERVAL_COUNT - 1) {
            CHECK(p7_curtailment_lies_in_period, (curtailing_regions[interval_index] & ~(1 << center_owners[interval_index])) == 0);
            CHECK(p7_reading_is_at_owner, (storing_regions[interval_index] & ~(1 << center_owners[interval_index])) == 0)
        }
        skip
    }
    od
}
