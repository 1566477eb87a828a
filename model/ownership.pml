/*
 * One device, two regions and the center's epoch counter: moves in both directions, and the rebuild of a cell. One event
 * runs in both regions, and a paused center node may deliver it at any time.
 *
 * A device ignores a state that is not newer than its own. Each state must therefore be newer than every state that any
 * region issued before it. That gives P2, and it gives P4 across a change of owner.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define MAX_EPOCH 7
#define MAX_INDEX 4
#define NONE 255

typedef Region {
    byte epoch;
    byte last_index;
    bit is_owner;
    bit is_exempt;
    bit is_rebuilding;
    bit has_event;
    bit has_tombstone;
    /* Whether this is the cell that the paused center node knew. */
    bit is_first_cell
}

Region regions[2];
byte epoch_counter = 2;

/* The move in progress. */
byte destination = NONE;
bit is_released;
byte drawn_epoch;
bit is_exempt_in_record;

/* The center's copy, from which a rebuilt cell is reconciled. */
bit is_in_exempt_home;
bit is_retained;
bit is_cancel_acknowledged;

/* These exist only for the checks. */
bit is_exemption_acknowledged;
byte highest_epoch;
byte highest_index;

bit p2_sequence_increases = 1;
bit p4_no_curtailment_after_cancel = 1;
bit p6_exempt_device_not_curtailed = 1;

#define SELF regions[_pid]
#define HAS_CAPACITY (SELF.last_index < MAX_INDEX)
#define CAN_DRAW (epoch_counter < MAX_EPOCH)

#ifdef BUG_EPOCH_DRAWN_BEFORE_RELEASE /* p2_sequence_increases */
#define MAY_DRAW_FOR_MOVE true
#else
#define MAY_DRAW_FOR_MOVE is_released
#endif

#ifdef BUG_SOURCE_KEEPS_DEVICE /* p2_sequence_increases */
#define IS_COMMANDING (SELF.is_owner || _pid == 0)
#else
#define IS_COMMANDING SELF.is_owner
#endif

#ifdef BUG_RECORD_WITHOUT_EXEMPTION /* p6_exempt_device_not_curtailed */
#define RECORDED_EXEMPTION 0
#else
#define RECORDED_EXEMPTION SELF.is_exempt
#endif

#ifdef BUG_REBUILD_KEEPS_EPOCH /* p2_sequence_increases */
#define REBUILD_EPOCH SELF.epoch
#else
#define REBUILD_EPOCH epoch_counter
#endif

#ifdef BUG_DISPATCH_BEFORE_RECONCILIATION /* p6_exempt_device_not_curtailed */
#define IS_DISPATCH_ENABLED true
#else
#define IS_DISPATCH_ENABLED (!SELF.is_rebuilding)
#endif

#ifdef BUG_DELIVERY_WITHOUT_FENCE /* p4_no_curtailment_after_cancel */
#define PASSES_FENCE true
#else
#define PASSES_FENCE SELF.is_first_cell
#endif

#ifdef BUG_COVERAGE_BY_PRESENT_HOME /* p6_exempt_device_not_curtailed */
#define IS_COVERED_AT_CENTER is_in_exempt_home
#else
#define IS_COVERED_AT_CENTER (is_in_exempt_home || is_retained)
#endif

inline issue_state() {
    SELF.last_index++;
    CHECK(p2_sequence_increases,
        SELF.epoch > highest_epoch || (SELF.epoch == highest_epoch && SELF.last_index > highest_index));
    highest_epoch = SELF.epoch;
    highest_index = SELF.last_index
}

active [2] proctype Cell() {
    d_step { SELF.epoch = _pid + 1; SELF.is_owner = (_pid == 0); SELF.is_first_cell = 1 }
end:
    do
    /* A round curtails the device. */
    :: d_step {
        IS_COMMANDING && IS_DISPATCH_ENABLED && SELF.has_event && !SELF.is_exempt && HAS_CAPACITY ->
        issue_state();
        CHECK(p4_no_curtailment_after_cancel, !is_cancel_acknowledged);
        CHECK(p6_exempt_device_not_curtailed, !is_exemption_acknowledged)
    }

    /* The device's home is exempted, and an import later gives the device another home. */
    :: d_step {
        SELF.is_owner && HAS_CAPACITY ->
        issue_state(); SELF.is_exempt = 1; is_in_exempt_home = 1; is_exemption_acknowledged = 1
    }
    :: d_step { is_in_exempt_home -> is_in_exempt_home = 0; is_retained = 1 }

    /* The event arrives from the center's leader or from the paused node, and is cancelled. */
    :: d_step { !is_cancel_acknowledged -> SELF.has_event = 1 }
    :: d_step { PASSES_FENCE && !SELF.has_tombstone -> SELF.has_event = 1 }
    :: d_step {
        !is_cancel_acknowledged ->
        regions[0].has_event = 0; regions[0].has_tombstone = 1; regions[1].has_event = 0; regions[1].has_tombstone = 1;
        is_cancel_acknowledged = 1
    }

    /* The region adopts other devices, which raises its epoch. */
    :: d_step { CAN_DRAW -> epoch_counter++; SELF.epoch = epoch_counter }

    /* The four steps of a move: request, release, draw and adoption. */
    :: d_step { SELF.is_owner && destination == NONE -> destination = 1 - _pid }
    :: d_step {
        SELF.is_owner && destination == 1 - _pid && !SELF.is_rebuilding && HAS_CAPACITY ->
        issue_state(); SELF.is_owner = 0; is_released = 1; is_exempt_in_record = RECORDED_EXEMPTION
    }
    :: d_step {
        destination == _pid && drawn_epoch == 0 && MAY_DRAW_FOR_MOVE && CAN_DRAW ->
        epoch_counter++; drawn_epoch = epoch_counter
    }
    :: d_step {
        destination == _pid && is_released && drawn_epoch > 0 && HAS_CAPACITY ->
        SELF.epoch = MAX(SELF.epoch, drawn_epoch); SELF.is_owner = 1; SELF.is_exempt = is_exempt_in_record;
        issue_state();
        destination = NONE; is_released = 0; drawn_epoch = 0; is_exempt_in_record = 0
    }

    /* The cell loses its log. Its old nodes are retired, and the center enrolls its devices again. */
    :: d_step {
        CAN_DRAW ->
        epoch_counter++; SELF.epoch = REBUILD_EPOCH; SELF.last_index = 0; SELF.is_exempt = 0; SELF.is_rebuilding = 1;
        SELF.has_event = 0; SELF.has_tombstone = 0; SELF.is_first_cell = 0
    }
    :: d_step { SELF.is_rebuilding -> SELF.is_exempt = IS_COVERED_AT_CENTER; SELF.is_rebuilding = 0 }
    od
}
