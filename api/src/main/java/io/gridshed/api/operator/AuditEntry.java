package io.gridshed.api.operator;

import io.gridshed.core.center.AuditLog;
import io.gridshed.core.center.proto.AuditRecord;
import java.time.Instant;

/**
 * One operator action.
 *
 * @param site {@code center}, or the region at whose API the action was taken
 * @param refusal why the action was refused; empty if it was accepted
 * @param hash covers the other fields and the previous entry's hash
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
        String hash) {

    public static AuditEntry fromRecord(AuditRecord record) {
        return new AuditEntry(
                record.getSequence(),
                Instant.ofEpochMilli(record.getTimeMillis()),
                record.getSite(),
                record.getPrincipal(),
                record.getAction(),
                record.getRequestId(),
                record.getRefusal(),
                record.getDetail(),
                record.getHash());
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
