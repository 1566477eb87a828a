package io.gridshed.registry.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.proto.cell.OwnershipGroup;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OwnershipTableTest {
    private final OwnershipTable table = new OwnershipTable();

    @Test
    void namesOneOwnerForEachTimeBeforeTheEnd() {
        moveDevice(0, "north", "south", 100);
        table.closePeriod(0, "south", 200);
        OwnershipPeriods periods = table.getPeriods(0, "north");

        assertThat(periods.findOwner(99)).contains("north");
        assertThat(periods.findOwner(100)).contains("south");
        assertThat(periods.findOwner(199)).contains("south");
        assertThat(periods.findOwner(200)).isEmpty();
    }

    @Test
    void keepsTheFirstEndOfAPeriod() {
        table.closePeriod(0, "north", 100);
        table.closePeriod(0, "north", 300);

        assertThat(table.getPeriods(0, "north").getEndMillis()).isEqualTo(100);
    }

    @Test
    void refusesAPeriodAfterAnOpenOne() {
        assertThatThrownBy(() -> table.openPeriod(0, "south", 1)).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void reportsNoChangeOfOwnerAtAnEmptyPeriod() {
        moveDevice(0, "north", "south", 100);
        moveDevice(0, "south", "north", 50);
        moveDevice(0, "north", "west", 300);
        OwnershipPeriods periods = table.getPeriods(0, "north");

        assertThat(periods.getNextChangeMillis(0)).isEqualTo(300);
        assertThat(periods.getNextChangeMillis(300)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void givesAFormerRegionTheSameCopyAfterLaterMoves() {
        moveDevice(0, "north", "south", 100);
        table.closePeriod(0, "south", 200);
        OwnershipPeriods copy = table.getPeriods(0, "north").toCellCopy("south");
        table.openPeriod(0, "west", 9);

        assertThat(table.getPeriods(0, "north").toCellCopy("south")).isEqualTo(copy);
        assertThat(copy.listRegions()).containsExactly("north", OwnershipPeriods.LOCAL_REGION);
    }

    @Test
    void capturesEqualGroupsBeforeAndAfterARestore() {
        moveDevice(7, "north", "south", 100);
        moveDevice(3, "north", "west", 100);
        moveDevice(5, "north", "south", 100);
        List<OwnershipGroup> groups = table.captureGroups().toList();
        var restored = new OwnershipTable();
        groups.forEach(restored::restoreGroup);
        Stream<OwnershipGroup> captured = restored.captureGroups();
        restored.closePeriod(5, "south", 200);

        assertThat(captured).hasSize(2).isEqualTo(groups);
    }

    private void moveDevice(int deviceIndex, String source, String destination, long endMillis) {
        table.closePeriod(deviceIndex, source, endMillis);
        table.openPeriod(deviceIndex, destination, 1);
    }
}
