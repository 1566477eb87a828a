package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SlotSetTest {
    @Property
    void visitsEachMemberOnceWhileItGrows(
            @ForAll Set<@IntRange(max = 100_000) Integer> members, @ForAll @IntRange(min = 1, max = 64) int batchSize) {
        var set = new SlotSet();
        List<Integer> visited = new ArrayList<>();
        for (int slot : members) {
            set.addSlot(slot);
            set.addSlot(slot);
            if (slot % 5 == 0) {
                visited.addAll(removeSlots(set, batchSize));
            }
        }
        while (!set.isEmpty()) {
            visited.addAll(removeSlots(set, batchSize));
        }

        assertThat(visited).containsExactlyInAnyOrderElementsOf(members);
        assertThat(members).noneMatch(set::containsSlot);
    }

    @Test
    void startsWithSlotsFromAllParts() {
        var set = new SlotSet();
        IntStream.range(0, 100_000).forEach(set::addSlot);

        assertThat(removeSlots(set, 10_000).stream().map(slot -> slot / 25_000).distinct())
                .hasSize(4);
    }

    @Test
    void containsNoNegativeSlot() {
        assertThat(new SlotSet().containsSlot(-1)).isFalse();
    }

    private static List<Integer> removeSlots(SlotSet set, int maxCount) {
        var slots = new int[maxCount];
        List<Integer> removed = Arrays.stream(slots, 0, set.copyNextSlots(slots, maxCount))
                .boxed()
                .toList();
        removed.forEach(set::removeSlot);
        return removed;
    }
}
