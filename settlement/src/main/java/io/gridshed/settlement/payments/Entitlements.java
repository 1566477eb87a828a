package io.gridshed.settlement.payments;

import io.gridshed.proto.payments.LedgerLine;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/** What the homes are owed for one event or season. It is read by hash bucket, which bounds the lines that are objects at one time.
 * Several threads may read it at once. */
public interface Entitlements {
    /** Orders lines by their key. */
    Comparator<LedgerLine> KEY_ORDER = Comparator.comparing(LedgerLine::getHomeId)
            .thenComparing(LedgerLine::getProgram)
            .thenComparing(LedgerLine::getAccountId);

    /** Returns the buckets that may have lines. */
    RoaringBitmap getBuckets();

    /** Returns one line per key. Their {@code amount_cents} has no meaning. */
    List<LedgerLine> listLines(int bucket);

    /** Returns these entitlements with the account that {@code getAccountId} returns for each home. */
    default Entitlements assignAccounts(UnaryOperator<String> getAccountId) {
        Entitlements source = this;
        return new Entitlements() {
            @Override
            public RoaringBitmap getBuckets() {
                return source.getBuckets();
            }

            @Override
            public List<LedgerLine> listLines(int bucket) {
                return source.listLines(bucket).stream()
                        .map(line -> line.toBuilder()
                                .setAccountId(getAccountId.apply(line.getHomeId()))
                                .build())
                        .toList();
            }
        };
    }
}
