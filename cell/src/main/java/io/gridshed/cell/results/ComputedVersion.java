package io.gridshed.cell.results;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import io.gridshed.settlement.results.MerkleTree;
import io.gridshed.settlement.results.ResultSummary;
import io.gridshed.settlement.verification.ControlSums;
import java.util.List;

/** What a version's manifest is made from. It does not depend on the number or the timing of threads. */
record ComputedVersion(List<HashCode> pageRoots, List<ControlSums> controlSums, ResultSummary summary) {
    record Page(HashCode root, ByteString content, ResultSummary summary) {}

    String computeRowsRoot() {
        return MerkleTree.computeRoot(pageRoots).toString();
    }
}
