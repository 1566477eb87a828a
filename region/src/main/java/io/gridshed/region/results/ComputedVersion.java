package io.gridshed.region.results;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import io.gridshed.core.results.EventParticipants;
import io.gridshed.core.results.MerkleTree;
import io.gridshed.core.results.ResultSummary;
import io.gridshed.core.results.RowCodec;
import io.gridshed.core.results.proto.AddPart;
import io.gridshed.core.verification.ControlSums;
import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.ResultRow;
import io.gridshed.core.verification.Verifier;
import io.gridshed.server.results.ResultEncoding;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a version's manifest is made from. It does not depend on the number or the timing of threads. */
record ComputedVersion(List<HashCode> pageRoots, List<ControlSums> controlSums, ResultSummary summary) {
    record Page(HashCode root, ByteString content, ResultSummary summary) {}

    String computeRowsRoot() {
        return MerkleTree.computeRoot(pageRoots).toString();
    }
}
