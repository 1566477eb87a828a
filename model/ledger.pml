/*
 * The payment ledger: one event of one home, whose owed amount may be restated at any step.
 *
 * Two nodes compute runs from what they have applied, and either may stop or continue at any step, also after it has lost the
 * leadership. The operator starts runs and approves any of them.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define RUN_COUNT 3
#define MAX_ATTEMPT 2

mtype = { ABSENT, RUNNING, READY, APPROVED, SUPERSEDED };

byte owed = 1;
short paid;
byte run_count;
mtype state[RUN_COUNT] = ABSENT;
byte attempt[RUN_COUNT];
short page_amount[RUN_COUNT];
byte page_attempt[RUN_COUNT];
byte item_attempt[RUN_COUNT];   /* 0: the run has no item. */
byte item_owed[RUN_COUNT];

bit paid_equals_computed = 1;

#ifdef BUG_NO_ATTEMPT_FENCE /* paid_equals_computed */
#define IS_ACCEPTED (state[number] == RUNNING)
#else
#define IS_ACCEPTED (state[number] == RUNNING && attempt[number] == own_attempt)
#endif

#ifdef BUG_COUNT_STALE_PAGE /* paid_equals_computed */
#define PAGE_COUNTS(number) true
#else
#define PAGE_COUNTS(number) (page_attempt[number] == item_attempt[number])
#endif

#ifdef BUG_NO_SUPERSEDING /* paid_equals_computed */
#define SUPERSEDES false
#else
#define SUPERSEDES true
#endif

inline approve_run(number) {
    d_step {
        state[number] == READY ->
        state[number] = APPROVED;
        paid = paid + (PAGE_COUNTS(number) -> page_amount[number] : 0);
        CHECK(paid_equals_computed, paid == item_owed[number])
    }
}

active [2] proctype Worker() {
    byte number, own_attempt, computed;
    short difference;
end:
    do
    :: d_step {
           run_count > 0 && state[run_count - 1] == RUNNING && attempt[run_count - 1] < MAX_ATTEMPT ->
           number = run_count - 1;
           attempt[number]++;
           own_attempt = attempt[number];
           computed = owed;
           difference = owed - paid
       };
       if
       :: item_attempt[number] == 0 ->
          d_step {
              if
              :: difference != 0 && IS_ACCEPTED -> page_amount[number] = difference; page_attempt[number] = own_attempt
              :: else
              fi
          };
          d_step {
              if
              :: IS_ACCEPTED -> item_attempt[number] = own_attempt; item_owed[number] = computed
              :: else
              fi
          };
          skip
       :: else
       fi;
       atomic {
           state[number] = (IS_ACCEPTED && item_attempt[number] != 0 -> READY : state[number]);
           number = 0; own_attempt = 0; computed = 0; difference = 0
       }
    od
}

active proctype Operator() {
end:
    do
    :: owed = 3 - owed
    :: d_step {
           run_count < RUN_COUNT ->
           if
           :: SUPERSEDES && run_count > 0 && state[run_count - 1] != APPROVED -> state[run_count - 1] = SUPERSEDED
           :: else
           fi;
           state[run_count] = RUNNING;
           run_count++
       }
    :: approve_run(0)
    :: approve_run(1)
    :: approve_run(2)
    od
}
