package io.gridshed.center.requests;

import com.google.common.base.Splitter;
import io.gridshed.centerstate.AuditLog;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Role;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.operator.AuditEntry;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.AuditRecord;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * What an audit record concerns. It is derived from the record's decision and from the restrictions, which outlive
 * their removal, so it is neither stored nor hashed.
 */
record AuditSubjects(
        List<EventRecord> events, List<Restriction> restrictions, RoaringBitmap devices, DeviceDirectory directory) {
    private static final int MAX_LISTED_ID_COUNT = 100;

    private static final Set<String> RESULT_ACTIONS = Set.of("request_results", "change_result_method");

    /** The detail of an action on results is a JSON list that starts with the event. */
    private static final Pattern RESULT_DETAIL = Pattern.compile("\\[\"([^\"]+)\",\\{");

    /** Leaves out the restrictions unless {@code role} may read them. */
    static AuditSubjects findSubjects(CenterState state, AuditRecord record, Role role) {
        List<String> eventIds = new ArrayList<>();
        List<String> restrictionIds = new ArrayList<>();
        var devices = new RoaringBitmap();
        if (record.getSite().equals(ClusterConfig.CENTER)) {
            Matcher resultDetail = RESULT_DETAIL.matcher(record.getDetail());
            if (RESULT_ACTIONS.contains(record.getAction()) && resultDetail.lookingAt()) {
                eventIds.add(resultDetail.group(1));
            }
            state.findDecision(record.getRequestId()).ifPresent(decision -> {
                decision.getEventsList().forEach(event -> eventIds.add(event.getEventId()));
                restrictionIds.add(decision.getRestrictionId());
                devices.or(Bitmaps.decodeBitmap(decision.getSubjectDevices()));
            });
        } else {
            // The detail of a region's action starts with the list of its events or exemptions.
            String ids = Splitter.on(AuditLog.REASON_SEPARATOR)
                    .splitToList(record.getDetail())
                    .getFirst();
            (AuditEntry.isExemptionAction(record.getAction()) ? restrictionIds : eventIds)
                    .addAll(Splitter.on(' ').splitToList(ids));
        }
        return new AuditSubjects(
                eventIds.stream()
                        .flatMap(id -> state.getEvents().findEvent(id).stream())
                        .toList(),
                restrictionIds.stream()
                        .filter(_ -> role.hasPermission(Permission.READ_EXEMPTIONS))
                        .flatMap(id -> state.getRestrictions().findRestriction(id).stream())
                        .map(restriction -> findAffectedPart(restriction, record))
                        .toList(),
                devices,
                state.getDirectory());
    }

    /** A removal at a region moves its homes and devices from the restriction to the narrowing, which all regions share. */
    private static Restriction findAffectedPart(RestrictionRecord restriction, AuditRecord record) {
        if (!record.getAction().equals("remove_exemption")) {
            return restriction.hasNarrowing()
                    ? restriction.getRestriction().toBuilder()
                            .mergeFrom(restriction.getNarrowing())
                            .build()
                    : restriction.getRestriction();
        }
        return restriction.hasNarrowing() && !record.getSite().equals(ClusterConfig.CENTER)
                ? restriction.getNarrowing()
                : restriction.getRestriction();
    }

    /** Streams every identifier and event name, also those beyond the limit of {@link #describeSubject}, and the devices' homes. */
    Stream<String> streamSearchFields() {
        return Stream.concat(
                describeSubject(Integer.MAX_VALUE).streamValues(),
                devices.stream().mapToObj(index -> directory.getRecord(index).getHomeId()));
    }

    AuditEntry.Subject describeSubject() {
        return describeSubject(MAX_LISTED_ID_COUNT);
    }

    private AuditEntry.Subject describeSubject(int maxIdCount) {
        return new AuditEntry.Subject(
                events.stream().map(EventRecord::getEventId).toList(),
                events.stream().map(EventRecord::getName).toList(),
                restrictions.stream().map(Restriction::getRestrictionId).toList(),
                restrictions.stream()
                        .flatMap(restriction -> restriction.getHomeIdsList().stream())
                        .limit(maxIdCount)
                        .toList(),
                Stream.concat(
                                restrictions.stream().flatMap(restriction -> restriction.getDeviceIdsList().stream()),
                                devices.stream().mapToObj(directory::getDeviceId))
                        .limit(maxIdCount)
                        .toList());
    }
}
