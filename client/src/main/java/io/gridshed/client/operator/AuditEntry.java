package io.gridshed.client.operator;

import io.gridshed.centerstate.AuditLog;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Role;
import io.gridshed.proto.center.AuditRecord;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One operator action.
 *
 * @param site {@code center}, or the region at whose API the action was taken
 * @param refusal why the action was refused; empty if it was accepted
 * @param hash covers the preceding fields and the previous entry's hash; empty if the caller may not read exemption reasons
 */
public record AuditEntry(
        long sequence,
        Instant time,
        String site,
        String principal,
        String action,
        String requestId,
        String refusal,
        String detail,
        String hash,
        Subject subject) {

    /**
     * What an action concerned, with at most 100 homes and 100 devices.
     *
     * @param eventNames in the order of {@code eventIds}; empty for an unnamed event
     */
    public record Subject(
            List<String> eventIds,
            List<String> eventNames,
            List<String> exemptionIds,
            List<String> homeIds,
            List<String> deviceIds) {
        public Stream<String> streamValues() {
            return Stream.of(eventIds, eventNames, exemptionIds, homeIds, deviceIds)
                    .flatMap(List::stream)
                    .filter(value -> !value.isEmpty());
        }

        public String formatValues() {
            return streamValues().collect(Collectors.joining(", "));
        }
    }

    public static boolean isExemptionAction(String action) {
        return action.equals("add_exemption") || action.equals("remove_exemption");
    }

    /** Removes what {@code role} may not read. Any later hash would confirm a guess of a reason, so all are removed. */
    public static AuditEntry fromRecord(AuditRecord record, Subject subject, Role role) {
        boolean canReadReasons = role.hasPermission(Permission.READ_EXEMPTION_REASONS);
        boolean isRedacted = !canReadReasons && isExemptionAction(record.getAction());
        return new AuditEntry(
                record.getSequence(),
                Instant.ofEpochMilli(record.getTimeMillis()),
                record.getSite(),
                record.getPrincipal(),
                record.getAction(),
                redactRequestId(
                        record.getRequestId(),
                        isExemptionAction(record.getAction())
                                || record.getAction().equals("import_exemptions"),
                        role),
                isRedacted && !record.getRefusal().isEmpty() ? "Refused" : record.getRefusal(),
                isRedacted ? "" : record.getDetail(),
                canReadReasons ? record.getHash() : "",
                subject);
    }

    /** A client chooses its idempotency key, and may name the exempt home or device in it. */
    public static String redactRequestId(String requestId, boolean isOfExemption, Role role) {
        return isOfExemption && !role.hasPermission(Permission.READ_EXEMPTIONS) ? "" : requestId;
    }

    /** Returns whether {@link #hash} is right for an entry that follows the one with {@code previousHash}. */
    public boolean isSuccessorOf(String previousHash) {
        AuditRecord record = AuditRecord.newBuilder()
                .setSequence(sequence)
                .setTimeMillis(time.toEpochMilli())
                .setSite(site)
                .setPrincipal(principal)
                .setAction(action)
                .setRequestId(requestId)
                .setRefusal(refusal)
                .setDetail(detail)
                .build();
        return AuditLog.computeHash(previousHash, record).equals(hash);
    }
}
