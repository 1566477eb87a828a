package io.gridshed.cell.control;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Role;
import io.gridshed.client.operator.AuditEntry;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.registry.format.EnumNames;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One action taken at a region's own API.
 *
 * @param action {@code cancel}, {@code add_restriction}, {@code remove_restrictions}, {@code refused_action}, or an action on the logs
 * @param subjectIds the events or exemptions concerned, or the arguments of an action on the logs as JSON
 * @param previousHash empty in the first entry
 * @param hash covers the whole stored record, {@code previousHash} included
 * @param subject names exemptions, homes and devices only for a role that may read exemptions
 */
public record LocalAuditEntry(
        long sequence,
        Instant time,
        String principal,
        String action,
        String requestId,
        List<String> subjectIds,
        String reason,
        String previousHash,
        String hash,
        AuditEntry.Subject subject) {
    private static final int MAX_LISTED_ID_COUNT = 100;

    /** Without permission to read an exemption's reason, it is empty, as are the hashes that would confirm a guess. */
    static LocalAuditEntry fromRecord(LocalAuditRecord record, Role role) {
        UnaryOperator<String> redactText = text -> role.hasPermission(Permission.READ_EXEMPTION_REASONS) ? text : "";
        LocalAction action = record.getAction();
        List<String> subjectIds = switch (action.getActionCase()) {
            case CANCEL -> action.getCancel().getEventIdsList();
            case ADD_RESTRICTION -> List.of(action.getAddRestriction().getRestrictionId());
            case REMOVE_RESTRICTIONS -> action.getRemoveRestrictions().getRestrictionIdsList();
            case NARROW_RESTRICTION_ID -> List.of(action.getNarrowRestrictionId());
            case RECORDED_ACTION -> List.of(action.getRecordedAction().getDetail());
            case REFUSED_ACTION, ACTION_NOT_SET -> List.of();
        };
        return new LocalAuditEntry(
                record.getSequence(),
                Instant.ofEpochMilli(record.getTimeMillis()),
                action.getPrincipal(),
                switch (action.getActionCase()) {
                    case RECORDED_ACTION -> action.getRecordedAction().getName();
                    case NARROW_RESTRICTION_ID -> EnumNames.formatConstant(LocalAction.ActionCase.REMOVE_RESTRICTIONS);
                    default -> EnumNames.formatConstant(action.getActionCase());
                },
                AuditEntry.redactRequestId(
                        action.getRequestId(), !action.hasCancel() && !action.hasRecordedAction(), role),
                subjectIds,
                switch (action.getActionCase()) {
                    case ADD_RESTRICTION ->
                        redactText.apply(action.getAddRestriction().getReason());
                    case REFUSED_ACTION ->
                        redactText.apply(action.getRefusedAction().getDetail());
                    default -> action.getReason();
                },
                redactText.apply(
                        HexFormat.of().formatHex(record.getPreviousHash().toByteArray())),
                redactText.apply(HexFormat.of().formatHex(record.getHash().toByteArray())),
                describeSubject(record, subjectIds, role));
    }

    private static AuditEntry.Subject describeSubject(LocalAuditRecord record, List<String> subjectIds, Role role) {
        LocalAction action = record.getAction();
        if (action.hasCancel() || action.hasRecordedAction() || !role.hasPermission(Permission.READ_EXEMPTIONS)) {
            return new AuditEntry.Subject(
                    action.getCancel().getEventIdsList(), List.of(), List.of(), List.of(), List.of());
        }
        return new AuditEntry.Subject(
                List.of(),
                List.of(),
                subjectIds,
                mergeIds(action.getAddRestriction().getHomeIdsList(), record.getHomeIdsList()),
                mergeIds(action.getAddRestriction().getDeviceIdsList(), record.getDeviceIdsList()));
    }

    private static List<String> mergeIds(List<String> namedIds, List<String> affectedIds) {
        return Stream.concat(namedIds.stream(), affectedIds.stream())
                .distinct()
                .limit(MAX_LISTED_ID_COUNT)
                .toList();
    }
}
