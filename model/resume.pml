/*
 * Resuming after a gap: one event, one region, and a center whose deposed leader keeps an old state.
 *
 * A supervisor reads the region's time, passes a read barrier, reads the event, and sends a confirmation with that time. Time
 * passes between any two of these steps. The network loses, delays and repeats every message, the region fails over at any
 * step, and an amend can postpone the occurrence.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define MAX_TIME 10
#define MAX_AGE 3 /* A unit of time is 5 minutes. */
#define RESUME_LEAD 2
#define NEVER 99

byte now = 1;
byte cancel_time = NEVER;

byte status_time[2];  /* By supervisor; 0: none is read. Supervisor 1 is deposed, and never sees the cancel. */
byte message_time[2]; /* Of the supervisor's confirmation in the network; 0: none. */

byte start_time = 5;
byte confirmed_time = 1; /* The creation is the first confirmation. */
bit is_running;
bit is_cancelled;

/* These exist only for the checks. */
byte received_time = 1;

bit no_start_long_after_cancel = 1;
bit resumes_after_recent_confirmation = 1;

#define NEXT_START MAX(now, start_time)
#define IS_START_NEAR (!is_running && !is_cancelled && start_time <= now + RESUME_LEAD)

#ifdef BUG_NO_CONFIRMATION /* no_start_long_after_cancel */
#define IS_CONFIRMED true
#else
#ifdef BUG_AGE_AT_RESUME /* no_start_long_after_cancel */
#define IS_CONFIRMED (now <= confirmed_time + MAX_AGE)
#else
#define IS_CONFIRMED (NEXT_START <= confirmed_time + MAX_AGE)
#endif
#endif

#ifdef BUG_NO_BARRIER /* no_start_long_after_cancel */
#define SEES_OPEN_EVENT(supervisor) (cancel_time == NEVER || supervisor == 1)
#else
#define SEES_OPEN_EVENT(supervisor) (cancel_time == NEVER)
#endif

#ifdef BUG_TIME_OF_RECEIPT /* no_start_long_after_cancel */
#define CONFIRMATION_TIME(supervisor) now
#else
#define CONFIRMATION_TIME(supervisor) message_time[supervisor]
#endif

#define CHECK_START CHECK(no_start_long_after_cancel, !is_running || NEXT_START <= cancel_time + MAX_AGE)

active [2] proctype Supervisor() {
end:
    do
    :: status_time[_pid] = now
    :: d_step { status_time[_pid] != 0 && SEES_OPEN_EVENT(_pid) -> message_time[_pid] = status_time[_pid]; status_time[_pid] = 0 }
    :: d_step {
           message_time[_pid] != 0 ->
           confirmed_time = MAX(confirmed_time, CONFIRMATION_TIME(_pid));
           received_time = MAX(received_time, message_time[_pid])
       }
    od
}

active proctype Region() {
end:
    do
    :: d_step {
           IS_START_NEAR ->
           is_running = IS_CONFIRMED;
           CHECK(resumes_after_recent_confirmation, is_running || NEXT_START > received_time + MAX_AGE);
           CHECK_START
       }
    :: d_step { cancel_time != NEVER && !is_cancelled -> is_cancelled = 1; is_running = 0 }
    :: d_step { /* A postponement, which the center may have committed long ago. */
           now < start_time && start_time == 5 ->
           start_time = 9;
#ifdef BUG_POSTPONED_IN_PLACE /* no_start_long_after_cancel */
#else
           is_running = 0;
#endif
           CHECK_START
       }
#ifdef BUG_CONFIRMATION_IN_MEMORY /* resumes_after_recent_confirmation */
    :: confirmed_time = 1 /* A failover, which changes no logged state. */
#endif
    od
}

active proctype Environment() {
end:
    do
    :: d_step { now < MAX_TIME -> now++ }
    :: d_step { cancel_time == NEVER -> cancel_time = now }
    od
}
