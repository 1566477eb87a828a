/*
 * One device, three nodes with partitioned observations, and one query for whether the device has confirmed its release.
 *
 * The device ranks the nodes by their index, so nodes 0 and 1 are its replicas. It may confirm at any node. Streams fail,
 * nodes restart and apply the log late. The caller's view of the nodes is arbitrarily old, so an attempt names any set.
 * A working stream delivers at once: its delay only makes a confirmation appear later.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define CELL_SIZE 3
#define MAX_ATTEMPT_COUNT 2
#define MAX_FAULT_COUNT 2
#define CURTAILMENT 1
#define RELEASE 2
#define BIT(node) (1 << (node))
#define IS_REPLICA(node) ((node) < 2)
#define WITNESS_BIT(node) ((heard_index[node] == RELEASE) << (node))
#define IS_BEST(node, nodes) (((nodes) & (BIT(node) - 1)) == 0)

#ifdef BUG_ANSWER_BEFORE_COPY /* unknown_is_not_silent */
#define HAS_COPIES(node) true
#else
#define HAS_COPIES(node) ((attempt_nodes & ~synchronized_nodes[node]) == 0)
#endif

#ifdef BUG_ANSWER_BEFORE_APPLY /* P6 */
#define HAS_APPLIED(node) true
#else
#define HAS_APPLIED(node) (applied_index[node] == RELEASE)
#endif

/* The highest index that a node has from the device itself, and from any source. */
byte heard_index[CELL_SIZE];
byte confirmed_index[CELL_SIZE] = CURTAILMENT;
byte applied_index[CELL_SIZE] = CURTAILMENT;
/* Each node itself, and the nodes whose streams to it are complete. */
byte synchronized_nodes[CELL_SIZE] = 7;
byte device_index = CURTAILMENT;
byte fault_count;

byte attempt_count;
byte attempt_nodes;
byte unanswered_nodes;
/* The nodes of the attempt that had heard the confirmation at its start, and have not restarted since. */
byte witness_nodes;
byte device_count;
bit is_confirmed;
bit is_unconfirmed;

bit counted_once = 1;
bit unknown_is_not_silent = 1;
bit P6 = 1;

inline record_row(receiver, sender) {
    if
    :: synchronized_nodes[receiver] & BIT(sender) -> confirmed_index[receiver] = RELEASE
    :: else
    fi
}

active [CELL_SIZE] proctype Node() {
    byte peer;
end:
    do
    :: d_step { applied_index[_pid] < RELEASE -> applied_index[_pid] = RELEASE }
    :: d_step { /* The device confirms its release. */
        applied_index[_pid] == RELEASE && heard_index[_pid] < RELEASE ->
        device_index = RELEASE;
        heard_index[_pid] = RELEASE;
        confirmed_index[_pid] = RELEASE;
        record_row(0, _pid);
        record_row(1, _pid)
    }
    :: atomic { /* A stream fails, or a new one copies what its sender has observed. */
        if
        :: peer = (_pid + 1) % CELL_SIZE
        :: peer = (_pid + 2) % CELL_SIZE
        fi;
        if
        :: (synchronized_nodes[_pid] & BIT(peer)) && fault_count < MAX_FAULT_COUNT ->
            fault_count++;
            synchronized_nodes[_pid] = synchronized_nodes[_pid] & ~BIT(peer)
        :: !(synchronized_nodes[_pid] & BIT(peer)) ->
            synchronized_nodes[_pid] = synchronized_nodes[_pid] | BIT(peer);
#ifdef BUG_NO_COPY /* unknown_is_not_silent */
            skip
#else
            confirmed_index[_pid] = MAX(confirmed_index[_pid], (IS_REPLICA(_pid) -> confirmed_index[peer] : 0))
#endif
        :: else
        fi;
        peer = 0
    }
    :: d_step { /* The node restarts. */
        fault_count < MAX_FAULT_COUNT ->
        fault_count++;
        heard_index[_pid] = 0;
        witness_nodes = witness_nodes & ~BIT(_pid);
        confirmed_index[_pid] = 0;
        synchronized_nodes[_pid] = BIT(_pid)
    }
    :: d_step { /* The node answers. */
        (unanswered_nodes & BIT(_pid)) && HAS_COPIES(_pid) && HAS_APPLIED(_pid) ->
        unanswered_nodes = unanswered_nodes & ~BIT(_pid);
        if
#ifdef BUG_PARTITION_BY_OWN_VIEW /* counted_once */
        :: IS_BEST(_pid, synchronized_nodes[_pid]) ->
#else
        :: IS_BEST(_pid, attempt_nodes) ->
#endif
            device_count++;
            is_confirmed = confirmed_index[_pid] >= applied_index[_pid];
#ifdef BUG_NO_COVERAGE /* unknown_is_not_silent */
            is_unconfirmed = !is_confirmed
#else
            is_unconfirmed = !is_confirmed && IS_REPLICA(_pid)
#endif
        :: else
        fi
    }
    od
}

active proctype Caller() {
end:
    do
    :: atomic { /* The first attempt starts, or another after a timeout. */
        attempt_count < MAX_ATTEMPT_COUNT ->
        attempt_count++;
        select(attempt_nodes : 1 .. 7);
        unanswered_nodes = attempt_nodes;
        witness_nodes = attempt_nodes & (WITNESS_BIT(0) | WITNESS_BIT(1) | WITNESS_BIT(2));
        is_confirmed = 0;
        is_unconfirmed = 0;
#ifdef BUG_COMBINED_ATTEMPTS /* counted_once */
#else
        device_count = 0
#endif
    }
    :: atomic {
        attempt_count > 0 && unanswered_nodes == 0 ->
        CHECK(counted_once, device_count == 1);
        CHECK(unknown_is_not_silent, !(is_unconfirmed && witness_nodes != 0));
        CHECK(unknown_is_not_silent, !(is_unconfirmed && attempt_nodes == BIT(2) && device_index == RELEASE));
        CHECK(P6, !is_confirmed || device_index == RELEASE);
        break
    }
    od
}
