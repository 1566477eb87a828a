/*
 * The upgrade of one site: three voters change their release in any order, restart, take snapshots and install them.
 *
 * A state is the set of the indexes that have taken effect, and the index at which it was converted. An upgraded voter
 * converts in advance, which may fail. An old voter stops at an entry or snapshot of the new version.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define MAX_INDEX 3

mtype = { NONE, OLD_ENTRY, NEW_ENTRY };

typedef LogState {
    byte index;
    byte effects;
    bit is_migrated
}

typedef Node {
    LogState state;
    byte converted_effects;
    bit is_converted;
    bit is_upgraded;
    bit is_prepared
}

mtype entries[MAX_INDEX + 1];
byte commit_index;
Node nodes[3];
LogState snapshot;
byte acknowledged;
byte acknowledged_index;
byte expected_effects[MAX_INDEX + 1];
byte highest_applied_index;

bit replicas_agree = 1;
bit acknowledged_entries_survive = 1;
bit majority_can_continue = 1;

#define NODE nodes[id]
#define IS_MAJORITY_PREPARED (nodes[0].is_prepared + nodes[1].is_prepared + nodes[2].is_prepared >= 2)

#ifdef BUG_CHECKPOINT_WITHOUT_MAJORITY /* majority_can_continue */
#define MAY_PROPOSE_CHECKPOINT NODE.is_prepared
#else
#define MAY_PROPOSE_CHECKPOINT (NODE.is_prepared && IS_MAJORITY_PREPARED)
#endif

inline copy_state(source, target) {
    target.index = source.index; target.effects = source.effects; target.is_migrated = source.is_migrated
}

inline discard_conversion() {
    NODE.is_converted = 0; NODE.converted_effects = 0
}

inline apply_entry() {
    NODE.state.index++;
    if
    :: entries[NODE.state.index] == OLD_ENTRY && !NODE.state.is_migrated ->
        NODE.state.effects = NODE.state.effects | 1 << NODE.state.index;
#ifdef BUG_STALE_CONVERSION /* acknowledged_entries_survive */
#else
        discard_conversion()
#endif
    :: entries[NODE.state.index] == NEW_ENTRY ->
        NODE.state.effects = (NODE.is_converted -> NODE.converted_effects : NODE.state.effects) | 1 << NODE.state.index;
        NODE.state.is_migrated = 1;
        discard_conversion()
    :: else
    fi;
    CHECK(acknowledged_entries_survive, NODE.state.index < acknowledged_index || (acknowledged & ~NODE.state.effects) == 0);
    if
    :: NODE.state.index > highest_applied_index ->
        highest_applied_index = NODE.state.index;
        expected_effects[NODE.state.index] = NODE.state.effects
    :: else
    fi;
    CHECK(replicas_agree, NODE.state.effects == expected_effects[NODE.state.index]);
    /* A node acknowledges only entries of its own release. */
    if
    :: NODE.is_upgraded == (entries[NODE.state.index] == NEW_ENTRY) ->
        acknowledged = acknowledged | 1 << NODE.state.index;
        acknowledged_index = MAX(acknowledged_index, NODE.state.index)
    :: else
    fi
}

active [3] proctype Voter() {
    byte id = _pid;
end:
    do
    :: atomic { !NODE.is_upgraded && commit_index < MAX_INDEX -> commit_index++; entries[commit_index] = OLD_ENTRY }
    :: atomic {
        NODE.state.index < commit_index && (NODE.is_upgraded || entries[NODE.state.index + 1] == OLD_ENTRY) -> apply_entry()
    }
    :: atomic { !NODE.is_upgraded -> NODE.is_upgraded = 1 }
    :: atomic {
        NODE.is_upgraded && !NODE.is_prepared && !NODE.state.is_migrated ->
        NODE.converted_effects = NODE.state.effects; NODE.is_converted = 1; NODE.is_prepared = 1
    }
    :: atomic {
        (NODE.state.is_migrated || MAY_PROPOSE_CHECKPOINT) && commit_index < MAX_INDEX ->
        commit_index++; entries[commit_index] = NEW_ENTRY;
        CHECK(majority_can_continue, nodes[0].is_upgraded + nodes[1].is_upgraded + nodes[2].is_upgraded >= 2)
    }
    :: atomic {
        NODE.state.index > snapshot.index ->
        copy_state(NODE.state, snapshot);
#ifdef BUG_SNAPSHOT_OF_CONVERSION /* acknowledged_entries_survive */
        snapshot.is_migrated = snapshot.is_migrated || NODE.is_converted
#endif
    }
    /* A restart from a snapshot, or its installation. */
    :: atomic { NODE.is_upgraded || !snapshot.is_migrated -> copy_state(snapshot, NODE.state); discard_conversion() }
    od
}
