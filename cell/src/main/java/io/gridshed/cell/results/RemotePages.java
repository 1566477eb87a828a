package io.gridshed.cell.results;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import io.gridshed.cell.results.ComputedVersion.Page;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.server.results.proto.ComputePageRequest;
import io.gridshed.server.results.proto.ComputedPage;
import io.gridshed.server.results.proto.PageInputs;
import io.gridshed.server.results.proto.RegionResultsServiceGrpc;
import io.gridshed.server.rpc.NodeChannels;
import io.gridshed.settlement.results.ResultSummary;
import io.gridshed.settlement.verification.ControlSums;
import io.micrometer.core.instrument.Counter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has another voter compute pages, and encodes that voter's answers. */
final class RemotePages implements PageSource {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final ObjectInputFilter SUMMARY_FILTER = ObjectInputFilter.Config.createFilter(
            "maxdepth=16;io.gridshed.core.results.*;io.gridshed.core.verification.*;com.google.common.collect.*;"
                    + "java.lang.*;java.time.*;java.util.*;!*");

    private final NodeChannels channels;
    private final String nodeId;
    private final PageInputs inputs;
    private final Counter receivedPages;
    private @Nullable ByteString encodedSums;

    RemotePages(NodeChannels channels, String nodeId, PageInputs inputs, Counter receivedPages) {
        this.receivedPages = receivedPages;
        this.channels = channels;
        this.nodeId = nodeId;
        this.inputs = inputs;
    }

    static ComputedPage answerRequest(ComputePageRequest request, PageSource local) {
        if (!request.hasControlSums()) {
            return ComputedPage.newBuilder()
                    .setContent(ResultEncoding.compressJson(local.sumControls(request.getPageIndex())))
                    .build();
        }
        Page page = local.computePage(request.getPageIndex(), decodeSums(request.getControlSums()));
        return ComputedPage.newBuilder()
                .setContent(page.content())
                .setRoot(ByteString.copyFrom(page.root().asBytes()))
                .setSummary(encodeSummary(page.summary()))
                .build();
    }

    @Override
    public List<ControlSums> sumControls(int pageIndex) {
        return decodeSums(callPeer(ComputePageRequest.newBuilder().setPageIndex(pageIndex))
                .getContent());
    }

    @Override
    public Page computePage(int pageIndex, List<ControlSums> controlSums) {
        ComputedPage page = callPeer(
                ComputePageRequest.newBuilder().setPageIndex(pageIndex).setControlSums(encodeSumsOnce(controlSums)));
        ResultSummary summary = decodeSummary(page.getSummary());
        receivedPages.increment();
        return new Page(HashCode.fromBytes(page.getRoot().toByteArray()), page.getContent(), summary);
    }

    private ComputedPage callPeer(ComputePageRequest.Builder request) {
        return RegionResultsServiceGrpc.newBlockingStub(channels.getChannel(nodeId, TIMEOUT))
                .computePage(request.setInputs(inputs).build());
    }

    private synchronized ByteString encodeSumsOnce(List<ControlSums> controlSums) {
        if (encodedSums == null) {
            encodedSums = ResultEncoding.compressJson(controlSums);
        }
        return encodedSums;
    }

    private static List<ControlSums> decodeSums(ByteString content) {
        return List.of(ResultEncoding.decompressJson(content, ControlSums[].class));
    }

    /** Java serialization cannot omit a new field. A summary is never stored, and only nodes of one release exchange it. */
    private static ByteString encodeSummary(ResultSummary summary) {
        var bytes = new ByteArrayOutputStream();
        try (var output = new ObjectOutputStream(bytes)) {
            output.writeObject(summary);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ResultEncoding.compressBytes(bytes.toByteArray());
    }

    private static ResultSummary decodeSummary(ByteString content) {
        try (var input = new ObjectInputStream(new ByteArrayInputStream(ResultEncoding.decompressBytes(content)))) {
            input.setObjectInputFilter(SUMMARY_FILTER);
            return (ResultSummary) input.readObject();
        } catch (IOException | ClassNotFoundException e) {
            throw new IllegalStateException("A peer's page summary is unreadable", e);
        }
    }
}
