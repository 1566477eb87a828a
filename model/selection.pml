/*
 * Compact rounds: two replicas derive the devices of a round, while presence entries and exemptions commit around it.
 *
 * A set of devices is a bit set. The boundary of a round lies after every device, so the round derives all devices of
 * a version of the candidate table, and its corrections turn that set into the planned one. Any node may propose, from
 * any prefix of the log, and its entry commits at any later time. One replica's table may be corrupted once.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define MAX_INDEX 3
#define ALL_DEVICES 3

mtype = { NONE, PRESENCE, EXEMPTION, ROUND };

typedef Entry {
    mtype kind = NONE;
    byte devices;      /* Those that report, those that are exempted, or a round's corrections. */
    byte table_index;
    byte checksum      /* Without collisions: the planned set itself. */
}

typedef Node {
    byte applied_index;
    byte table_index;
    byte table;
    byte previous_table_index;
    byte previous_table;
    byte exempt;
    byte curtailed;
    bit is_stopped
}

Entry entries[MAX_INDEX + 1];
byte commit_index;
Entry proposal;
Node nodes[2];
bit is_corrupted;

/* These exist only for the checks: the curtailed devices after each entry, as the first replica to apply it had them. */
byte curtailed_at[MAX_INDEX + 1];
byte highest_applied_index;

bit p2_replicas_command_the_same_devices = 1;
bit p6_exempt_device_not_curtailed = 1;
bit only_corruption_stops_a_node = 1;
bit round_survives_one_presence_entry = 1;

#define SELF nodes[_pid]
#define ENTRY entries[SELF.applied_index]
#define IS_NEWEST_NAMED (ENTRY.table_index == SELF.table_index)
#define IS_LATER_PRESENCE(index) \
    (entries[index].kind == PRESENCE && index > ENTRY.table_index && index < SELF.applied_index)

#ifdef BUG_ROUND_READS_NEWEST_TABLE /* only_corruption_stops_a_node */
#define NAMED_TABLE SELF.table
#else
#define NAMED_TABLE (IS_NEWEST_NAMED -> SELF.table : SELF.previous_table)
#endif

#ifdef BUG_ONLY_ONE_TABLE_KEPT /* round_survives_one_presence_entry */
#define IS_TABLE_KEPT IS_NEWEST_NAMED
#else
#define IS_TABLE_KEPT (IS_NEWEST_NAMED || ENTRY.table_index == SELF.previous_table_index)
#endif

#ifdef BUG_CHECKSUM_AFTER_ELIGIBILITY /* only_corruption_stops_a_node */
#define DERIVED ((NAMED_TABLE ^ ENTRY.devices) & ~SELF.exempt)
#else
#define DERIVED (NAMED_TABLE ^ ENTRY.devices)
#endif

#ifdef BUG_NO_CHECKSUM /* p2_replicas_command_the_same_devices */
#define IS_CHECKSUM_EQUAL true
#else
#define IS_CHECKSUM_EQUAL (DERIVED == ENTRY.checksum)
#endif

#ifdef BUG_MISMATCH_ONLY_REJECTS /* p2_replicas_command_the_same_devices */
#define STOPS_AT_MISMATCH 0
#else
#define STOPS_AT_MISMATCH 1
#endif

#ifdef BUG_ELIGIBILITY_ONLY_FROM_TABLE /* p6_exempt_device_not_curtailed */
#define ELIGIBLE ALL_DEVICES
#else
#define ELIGIBLE (ALL_DEVICES & ~SELF.exempt)
#endif

inline commit_entry(entry_kind, entry_devices) {
    commit_index < MAX_INDEX ->
    commit_index++;
    entries[commit_index].kind = entry_kind;
    entries[commit_index].devices = entry_devices
}

inline propose_round(planned) {
    !SELF.is_stopped && proposal.kind == NONE ->
    proposal.kind = ROUND;
    proposal.table_index = SELF.table_index;
    proposal.devices = SELF.table ^ planned;
    proposal.checksum = planned
}

inline apply_round() {
    if
    :: !IS_TABLE_KEPT -> CHECK(round_survives_one_presence_entry, IS_LATER_PRESENCE(1) && IS_LATER_PRESENCE(2))
    :: IS_TABLE_KEPT && IS_CHECKSUM_EQUAL -> SELF.curtailed = SELF.curtailed | (DERIVED & ELIGIBLE)
    :: else -> CHECK(only_corruption_stops_a_node, is_corrupted); SELF.is_stopped = STOPS_AT_MISMATCH
    fi
}

active [2] proctype CellNode() {
end:
    do
    :: d_step { propose_round(1) }
    :: d_step { propose_round(ALL_DEVICES) }
    :: d_step { !is_corrupted -> is_corrupted = 1; SELF.table = SELF.table ^ 1 }
    :: d_step {
        !SELF.is_stopped && SELF.applied_index < commit_index ->
        SELF.applied_index++;
        if
        :: ENTRY.kind == PRESENCE ->
            SELF.previous_table_index = SELF.table_index;
            SELF.previous_table = SELF.table;
            SELF.table_index = SELF.applied_index;
            SELF.table = ENTRY.devices & ~SELF.exempt
        :: ENTRY.kind == EXEMPTION ->
            SELF.exempt = SELF.exempt | ENTRY.devices;
            SELF.curtailed = SELF.curtailed & ~ENTRY.devices
        :: ENTRY.kind == ROUND -> apply_round()
        fi;
        if
        :: !SELF.is_stopped && SELF.applied_index > highest_applied_index ->
            highest_applied_index = SELF.applied_index;
            curtailed_at[highest_applied_index] = SELF.curtailed
        :: else
        fi;
        CHECK(p2_replicas_command_the_same_devices,
            SELF.is_stopped || SELF.curtailed == curtailed_at[SELF.applied_index]);
        CHECK(p6_exempt_device_not_curtailed, (SELF.curtailed & SELF.exempt) == 0)
    }
    od
}

active proctype Log() {
end:
    do
    :: d_step { commit_entry(PRESENCE, 1) }
    :: d_step { commit_entry(PRESENCE, ALL_DEVICES) }
    :: d_step { commit_entry(EXEMPTION, 1) }
    :: d_step {
        proposal.kind == ROUND && commit_index < MAX_INDEX ->
        commit_entry(ROUND, proposal.devices);
        entries[commit_index].table_index = proposal.table_index;
        entries[commit_index].checksum = proposal.checksum;
        proposal.kind = NONE
    }
    od
}
