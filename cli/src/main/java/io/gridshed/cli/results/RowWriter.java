package io.gridshed.cli.results;

import com.google.common.hash.HashCode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.settlement.results.MerkleTree;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.verification.ResultRow;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Writes result rows as CSV. Closing it flushes the output and leaves it open. */
public final class RowWriter implements Closeable {
    /** The column with the row's Merkle leaf. */
    static final String ROW_HASH_COLUMN = "row_hash";

    private final CsvWriter csv;

    /** By column: its index in {@link RowCodec#COLUMNS}, or -1 for {@code row_hash}. */
    private final int[] fieldIndexes;

    private final BitSet signedColumns = new BitSet();

    /** @param columns any of {@link RowCodec#COLUMNS}, and {@code row_hash} */
    public RowWriter(OutputStream output, List<String> columns) throws IOException {
        this(new CsvWriter(output, columns), columns);
    }

    RowWriter(CsvWriter csv, List<String> columns) {
        this.csv = csv;
        fieldIndexes = columns.stream().mapToInt(RowCodec.COLUMNS::indexOf).toArray();
        IntStream.range(0, columns.size())
                .filter(index -> RowCodec.SIGNED_COLUMNS.contains(columns.get(index)))
                .forEach(signedColumns::set);
    }

    /** Returns the row's Merkle leaf. */
    @CanIgnoreReturnValue
    public HashCode writeRow(ResultRow row) throws IOException {
        List<String> fields = RowCodec.formatFields(row);
        HashCode leaf = MerkleTree.hashLeaf(RowCodec.encodeFields(fields));
        for (int index = 0; index < fieldIndexes.length; index++) {
            if (fieldIndexes[index] < 0) {
                csv.addText(leaf.toString());
            } else if (signedColumns.get(index)) {
                csv.addNumber(Long.parseLong(fields.get(fieldIndexes[index])));
            } else {
                csv.addText(fields.get(fieldIndexes[index]));
            }
        }
        csv.endRow();
        return leaf;
    }

    @Override
    public void close() throws IOException {
        csv.close();
    }
}
