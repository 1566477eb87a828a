package io.gridshed.settlement.payments;

import com.google.common.primitives.Ints;
import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.LineList;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Lines that arrive in any order, kept serialized by bucket. Not thread-safe. */
public final class StoredEntitlements implements Entitlements {
    private final Map<Integer, ByteArrayOutputStream> linesByBucket = new HashMap<>();

    public void addLine(LedgerLine line) {
        linesByBucket
                .computeIfAbsent(PaymentLedger.computeBucket(line.getHomeId()), _ -> new ByteArrayOutputStream())
                .writeBytes(LineList.newBuilder().addLines(line).build().toByteArray());
    }

    @Override
    public RoaringBitmap getBuckets() {
        return RoaringBitmap.bitmapOfUnordered(Ints.toArray(linesByBucket.keySet()));
    }

    @Override
    public List<LedgerLine> listLines(int bucket) {
        ByteArrayOutputStream lines = linesByBucket.get(bucket);
        return lines == null ? List.of() : PaymentLedger.parseLines(lines.toByteArray());
    }
}
