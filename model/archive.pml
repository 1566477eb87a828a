/*
 * The archive of one log: two writers, each with its own history and a cached head, and one restore.
 *
 * A history is a number with one octal digit per entry, and every entry is distinct. Writer 1 is a lagging replica of writer 0,
 * until it starts as a site of its own from that old disk, or is restored from the archive. Writer 0 never stops, as if the
 * operator were wrong about its loss. Every entry is gated: a client learns of it only through an acknowledgement.
 *
 * Each "BUG_" macro removes one rule. Its comment names the property that then fails.
 */
#include "common.h"

#define MAX_ENTRY_COUNT 3
#define MAX_SEQUENCE 4
#define IS_PREFIX(part, whole) ((part) == (whole) || (part) == (whole) / 8 || (part) == (whole) / 64 || (part) == 0)

/* The last record. Earlier ones exist too, so a sequence up to this one is taken. */
byte head_sequence;
short head_history;
bit head_generation;

short history[2];
bit generation[2];
bit is_replica = 1;
bit is_restored;
byte entry_count;

/* The longest acknowledged history. */
short acknowledged;

bit archive_only_grows = 1;
bit acknowledged_entries_are_archived = 1;
bit restored_site_has_acknowledged_entries = 1;

inline check_acknowledged() {
    CHECK(acknowledged_entries_are_archived, IS_PREFIX(acknowledged, head_history));
    CHECK(restored_site_has_acknowledged_entries, !is_restored || IS_PREFIX(acknowledged, history[1]))
}

active [2] proctype writer() {
    byte known_sequence;
    short known_history;
    bit is_verified;
end:
    do
    :: atomic {
        entry_count < MAX_ENTRY_COUNT && (_pid == 0 || !is_replica) ->
        entry_count++;
        history[_pid] = history[_pid] * 8 + entry_count
    }
    :: atomic { _pid == 1 && is_replica -> history[1] = history[0] }
    :: atomic { _pid == 1 && is_replica -> is_replica = 0; is_verified = 0 }
    :: atomic {
        known_sequence = head_sequence;
        known_history = head_history;
#ifdef BUG_INDEX_WITHOUT_FINGERPRINT /* archive_only_grows */
        is_verified = known_history <= history[_pid];
#else
        is_verified = IS_PREFIX(known_history, history[_pid]);
#endif
#ifdef BUG_NO_GENERATION /* restored_site_has_acknowledged_entries */
#else
        is_verified = is_verified && head_generation <= generation[_pid]
#endif
    }
    :: atomic {
        is_verified && known_sequence < MAX_SEQUENCE ->
        if
#ifdef BUG_UNCONDITIONAL_WRITE /* archive_only_grows */
        :: known_sequence + 1 >= head_sequence && !is_restored ->
#else
        :: known_sequence == head_sequence ->
#endif
            CHECK(archive_only_grows, IS_PREFIX(head_history, history[_pid]));
            known_sequence++;
            known_history = history[_pid];
            head_sequence = known_sequence;
            head_history = known_history;
            head_generation = generation[_pid]
        :: else -> is_verified = 0
        fi
    }
    :: atomic {
#ifdef BUG_NO_GATE /* acknowledged_entries_are_archived */
        !is_restored ->
#else
        is_verified && known_history == history[_pid] ->
#endif
        acknowledged = MAX(acknowledged, history[_pid]);
        check_acknowledged()
    }
    od
}

active proctype restore() {
    byte replayed_sequence;
    short replayed_history;
    atomic { replayed_sequence = head_sequence; replayed_history = head_history }
    atomic {
        if
#ifdef BUG_RESTORE_IGNORES_LATER_RECORDS /* acknowledged_entries_are_archived */
        :: true ->
#else
        :: replayed_sequence == head_sequence ->
#endif
            head_sequence++;
            head_history = replayed_history;
            head_generation = 1;
            history[1] = replayed_history;
            generation[1] = 1;
            is_replica = 0;
            is_restored = 1;
            check_acknowledged()
        :: else
        fi
    }
}
