package io.gridshed.settlement.results;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.SharedHomes;
import io.gridshed.settlement.results.RosterMember.Enrollment;
import io.gridshed.settlement.verification.OtherHome;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** The homes in which an event treated a device. Their other devices are no controls, even if they were never selected. Immutable. */
final class TreatedHomes {
    private final DeviceIdTable homeIds = new DeviceIdTable();

    /** By index in {@link #homeIds}: those that were drawn as a whole, and those with a treated device that changed its home. */
    private final BitSet drawnHomes = new BitSet();

    private final BitSet changedHomes = new BitSet();

    /** By the same index: the first treated device, and its program. */
    private final IntArrayList firstDevices = new IntArrayList();

    private final List<String> firstPrograms = new ArrayList<>();
    private final SetMultimap<Integer, OtherHome> otherProgramsByDevice =
            MultimapBuilder.hashKeys().linkedHashSetValues(1).build();
    private final RoaringBitmap singlyDrawnDevices;
    private final SharedHomes presentHomes;

    /** @param mapper reads the roster's pages, which takes a second for a large event */
    TreatedHomes(EventRoster roster, Strata strata, SharedHomes presentHomes, ParallelMapper mapper) {
        this.presentHomes = presentHomes;
        singlyDrawnDevices = RoaringBitmap.or(IntStream.range(0, strata.getStratumCount())
                .filter(stratum -> !strata.isOfSharedHomes(stratum))
                .mapToObj(strata::getMembers)
                .iterator());
        boolean hasChangedRecords = roster.hasChangedRecords();
        if (!strata.hasSharedHomes() && !hasChangedRecords) {
            return;
        }

        mapper.mapInOrder(
                        DevicePages.streamFirstIndexes(roster.getTreatedDevices()),
                        firstIndex -> roster.readPage(roster.getTreatedDevices(), firstIndex, List.of()))
                .flatMap(page -> page.int2ObjectEntrySet().stream())
                .forEachOrdered(entry -> {
                    RosterMember member = entry.getValue();
                    int deviceIndex = entry.getIntKey();
                    for (Enrollment enrollment : member.enrollments()) {
                        if (enrollment.isTreated()
                                && !enrollment.record().getHomeId().isEmpty()) {
                            int homeIndex = homeIds.addId(enrollment.record().getHomeId());
                            if (homeIndex == firstDevices.size()) {
                                firstDevices.add(deviceIndex);
                                firstPrograms.add(enrollment.record().getProgram());
                            }
                            if (!singlyDrawnDevices.contains(deviceIndex)) {
                                drawnHomes.set(homeIndex);
                            }
                            if (member.hasChangedHome()) {
                                changedHomes.set(homeIndex);
                            }
                        }
                    }
                });
        RoaringBitmap controls = RoaringBitmap.andNot(roster.getParticipants(), roster.getTreatedDevices());
        if (!hasChangedRecords) {
            controls.andNot(singlyDrawnDevices);
        }
        mapper.mapInOrder(
                        DevicePages.streamFirstIndexes(controls),
                        firstIndex -> findOtherPrograms(roster, roster.readPage(controls, firstIndex, List.of())))
                .forEachOrdered(otherProgramsByDevice::putAll);
    }

    private Multimap<Integer, OtherHome> findOtherPrograms(EventRoster roster, Int2ObjectMap<RosterMember> controls) {
        Multimap<Integer, OtherHome> otherPrograms = ArrayListMultimap.create();
        for (Int2ObjectMap.Entry<RosterMember> control : controls.int2ObjectEntrySet()) {
            for (Enrollment enrollment : control.getValue().enrollments()) {
                String homeId = enrollment.record().getHomeId();
                if (isTreated(homeId, control.getValue(), control.getIntKey())) {
                    int homeIndex = homeIds.findIndex(homeId);
                    if (!enrollment.record().getProgram().equals(firstPrograms.get(homeIndex))
                            || roster.getIneligibleDevices().contains(firstDevices.getInt(homeIndex))) {
                        otherPrograms.put(firstDevices.getInt(homeIndex), enrollment.toOtherHome());
                    }
                }
            }
        }
        return otherPrograms;
    }

    /** Returns the programs that devices without a row add to the credits of the homes whose first treated device is {@code deviceIndex}. */
    Collection<OtherHome> listOtherPrograms(int deviceIndex) {
        return otherProgramsByDevice.containsKey(deviceIndex) ? otherProgramsByDevice.get(deviceIndex) : List.of();
    }

    /**
     * Returns {@code control} without its treated homes, unless it has no other. A device that was drawn with its vendor's group, or
     * singly in a large site, stays a control.
     */
    Optional<RosterMember> filterControl(RosterMember control, int deviceIndex) {
        return homeIds.getCount() == 0
                ? Optional.of(control)
                : control.filterHomes(homeId -> !isTreated(homeId, control, deviceIndex));
    }

    private boolean isTreated(String homeId, RosterMember control, int deviceIndex) {
        if (changedHomes.isEmpty() && !control.hasChangedHome() && singlyDrawnDevices.contains(deviceIndex)) {
            return false;
        }
        int homeIndex = homeId.isEmpty() ? DeviceIdTable.NOT_FOUND : homeIds.findIndex(homeId);
        return homeIndex != DeviceIdTable.NOT_FOUND
                && ((drawnHomes.get(homeIndex) && !singlyDrawnDevices.contains(deviceIndex))
                        || ((changedHomes.get(homeIndex) || control.hasChangedHome())
                                && !presentHomes.isInLargeSite(deviceIndex)));
    }
}
