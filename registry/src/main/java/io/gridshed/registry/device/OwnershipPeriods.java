package io.gridshed.registry.device;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.gridshed.proto.cell.OwnershipList;
import io.gridshed.proto.cell.OwnershipPeriod;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One device's ownership periods, which partition the time before {@link #getEndMillis}. A reading belongs to the owner at the start of
 * its interval.
 */
public record OwnershipPeriods(OwnershipList list) {
    /** A cell's name for its own region. */
    public static final String LOCAL_REGION = "";

    /** The periods of a device that has never left the cell's region. */
    public static final OwnershipPeriods ALWAYS_LOCAL = createFirstPeriod(LOCAL_REGION);

    public OwnershipPeriods {
        checkList(list);
    }

    /** @throws IllegalArgumentException unless the periods of {@code list} start at 0 and are in order */
    public static void checkList(OwnershipList list) {
        checkArgument(
                list.getPeriodsCount() > 0 && list.getPeriods(0).getStartMillis() == 0,
                "No ownership period has start_millis=0");
        long previousMillis = 0;
        for (OwnershipPeriod period : list.getPeriodsList()) {
            checkArgument(
                    period.getStartMillis() >= previousMillis,
                    "start_millis=%s precedes the previous start_millis=%s",
                    period.getStartMillis(),
                    previousMillis);
            previousMillis = period.getStartMillis();
        }
        checkArgument(
                !list.hasEndMillis() || list.getEndMillis() >= previousMillis,
                "end_millis=%s precedes the last start_millis=%s",
                list.getEndMillis(),
                previousMillis);
    }

    /** The region of a device's first enrollment owns all of its earlier history. */
    public static OwnershipPeriods createFirstPeriod(String region) {
        return new OwnershipPeriods(OwnershipList.newBuilder()
                .addPeriods(OwnershipPeriod.newBuilder().setRegion(region))
                .build());
    }

    /** Returns the owner at {@code timeMillis}, or nothing from {@link #getEndMillis} on. */
    public Optional<String> findOwner(long timeMillis) {
        return timeMillis < getEndMillis()
                ? Optional.of(list.getPeriods(findPeriodIndex(timeMillis)).getRegion())
                : Optional.empty();
    }

    /** Returns the first time after {@code timeMillis} with another owner or none, or {@link Long#MAX_VALUE}. */
    public long getNextChangeMillis(long timeMillis) {
        Optional<String> owner = findOwner(timeMillis);
        for (int index = findPeriodIndex(timeMillis) + 1; index < list.getPeriodsCount(); index++) {
            long startMillis = list.getPeriods(index).getStartMillis();
            if (!findOwner(startMillis).equals(owner)) {
                return startMillis;
            }
        }
        return owner.isPresent() ? getEndMillis() : Long.MAX_VALUE;
    }

    public boolean isClosed() {
        return list.hasEndMillis();
    }

    /** Returns {@link Long#MAX_VALUE} while the last period is open. */
    public long getEndMillis() {
        return isClosed() ? list.getEndMillis() : Long.MAX_VALUE;
    }

    public OwnershipPeriod getLastPeriod() {
        return list.getPeriods(list.getPeriodsCount() - 1);
    }

    /** Returns each region that has a period, in the order of their first ones. */
    public List<String> listRegions() {
        return list.getPeriodsList().stream()
                .map(OwnershipPeriod::getRegion)
                .distinct()
                .toList();
    }

    /** Returns the region of each period that lasts beyond {@code timeMillis}. */
    public List<String> listRegionsAfter(long timeMillis) {
        List<String> regions = new ArrayList<>();
        long endMillis = getEndMillis();
        for (OwnershipPeriod period : list.getPeriodsList().reversed()) {
            if (endMillis > timeMillis) {
                regions.add(period.getRegion());
            }
            endMillis = period.getStartMillis();
        }
        return regions;
    }

    /** Returns the period that follows the last one of {@code region}. */
    public Optional<OwnershipPeriod> findSuccessor(String region) {
        int index = countPeriodsThrough(region);
        return index < list.getPeriodsCount() ? Optional.of(list.getPeriods(index)) : Optional.empty();
    }

    /** Returns the copy for the cell of {@code region}, which has a period. The copy ends with its last one, so later moves do not change it. */
    public OwnershipPeriods toCellCopy(String region) {
        OwnershipList.Builder prefix = list.toBuilder()
                .clearPeriods()
                .addAllPeriods(list.getPeriodsList().subList(0, countPeriodsThrough(region)));
        findSuccessor(region).ifPresent(successor -> prefix.setEndMillis(successor.getStartMillis()));
        return renameRegion(prefix, region, LOCAL_REGION);
    }

    /** Returns the copy of the cell of {@code region} with that name in place of {@link #LOCAL_REGION}. */
    public OwnershipPeriods withLocalName(String region) {
        return renameRegion(list.toBuilder(), LOCAL_REGION, region);
    }

    /** An end never changes. One before the last period's start leaves that period empty. */
    OwnershipPeriods withEnd(long endMillis) {
        return isClosed()
                ? this
                : new OwnershipPeriods(list.toBuilder()
                        .setEndMillis(Math.max(endMillis, getLastPeriod().getStartMillis()))
                        .build());
    }

    OwnershipPeriods withNextOwner(String region, long epoch) {
        checkState(
                isClosed(), "The period of region=%s is open", getLastPeriod().getRegion());
        return new OwnershipPeriods(list.toBuilder()
                .addPeriods(OwnershipPeriod.newBuilder()
                        .setRegion(region)
                        .setEpoch(epoch)
                        .setStartMillis(list.getEndMillis()))
                .clearEndMillis()
                .build());
    }

    private int findPeriodIndex(long timeMillis) {
        int index = list.getPeriodsCount() - 1;
        while (index > 0 && list.getPeriods(index).getStartMillis() > timeMillis) {
            index--;
        }
        return index;
    }

    private int countPeriodsThrough(String region) {
        int count = list.getPeriodsCount();
        while (count > 0 && !list.getPeriods(count - 1).getRegion().equals(region)) {
            count--;
        }
        return count;
    }

    private static OwnershipPeriods renameRegion(OwnershipList.Builder list, String oldName, String newName) {
        list.getPeriodsBuilderList().stream()
                .filter(period -> period.getRegion().equals(oldName))
                .forEach(period -> period.setRegion(newName));
        return new OwnershipPeriods(list.build());
    }
}
