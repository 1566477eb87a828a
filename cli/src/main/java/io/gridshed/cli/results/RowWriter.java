package io.gridshed.cli.results;

import io.gridshed.files.csv.CsvWriter;
import io.gridshed.settlement.results.MerkleTree;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.verification.ResultRow;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Writes result rows as CSV. Closing it flushes the output and leaves it open. */
public final class RowWriter implements Closeable {
    /** The column with the row's Merkle leaf. */
    static final String ROW_HASH_COLUMN = "row_hash";

    private final CsvWriter csv;
    private final List<String> columns;
    private final int[] fieldIndexes;

    /** @param columns any of {@link RowCodec#COLUMNS}, and {@code row_hash} */
    public RowWriter(OutputStream output, List<String> columns) throws IOException {
        this.columns = columns;
        csv = new CsvWriter(output, columns);
        fieldIndexes = columns.stream().mapToInt(RowCodec.COLUMNS::indexOf).toArray();
    }

    public void writeRow(ResultRow row) throws IOException {
        List<String> fields = RowCodec.formatFields(row);
        for (int index = 0; index < fieldIndexes.length; index++) {
            if (columns.get(index).equals(ROW_HASH_COLUMN)) {
                csv.addText(MerkleTree.hashLeaf(RowCodec.encodeFields(fields)).toString());
            } else if (RowCodec.SIGNED_COLUMNS.contains(columns.get(index))) {
                csv.addNumber(Long.parseLong(fields.get(fieldIndexes[index])));
            } else {
                csv.addText(fields.get(fieldIndexes[index]));
            }
        }
        csv.endRow();
    }

    @Override
    public void close() throws IOException {
        csv.close();
    }
}
