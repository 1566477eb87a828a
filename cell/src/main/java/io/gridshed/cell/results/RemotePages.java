package io.gridshed.cell.results;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import io.gridshed.cell.results.ComputedVersion.Page;
import io.gridshed.proto.results.ControlSumsList;
import io.gridshed.proto.results.ResultSummaryMessage;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.server.results.proto.ComputePageRequest;
import io.gridshed.server.results.proto.ComputedPage;
import io.gridshed.server.results.proto.PageInputs;
import io.gridshed.server.results.proto.RegionResultsServiceGrpc;
import io.gridshed.server.rpc.NodeChannels;
import io.gridshed.settlement.results.ResultSummary;
import io.gridshed.settlement.verification.ControlSums;
import io.gridshed.settlement.verification.ControlSumsCodec;
import io.gridshed.settlement.verification.VerificationParameters;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has another voter compute pages, and encodes that voter's answers. */
final class RemotePages implements PageSource {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** Every request of a second pass has the same sums. */
    private static final LoadingCache<ByteString, List<ControlSums>> DECODED_SUMS = CacheBuilder.newBuilder()
            .maximumSize(1)
            .expireAfterAccess(TIMEOUT)
            .build(CacheLoader.from(RemotePages::decodeSums));

    private final NodeChannels channels;
    private final String nodeId;
    private final PageInputs inputs;
    private final VerificationParameters parameters;
    private final Counter receivedPages;
    private @Nullable ByteString encodedSums;

    RemotePages(NodeChannels channels, String nodeId, PageInputs inputs, Counter receivedPages) {
        this.receivedPages = receivedPages;
        this.channels = channels;
        this.nodeId = nodeId;
        this.inputs = inputs;
        parameters = PageSharing.parseParameters(inputs);
    }

    static ComputedPage answerRequest(ComputePageRequest request, PageSource local) {
        if (!request.hasControlSums()) {
            return ComputedPage.newBuilder()
                    .setContent(encodeSums(local.sumControls(request.getPageIndex())))
                    .build();
        }
        Page page = local.computePage(request.getPageIndex(), DECODED_SUMS.getUnchecked(request.getControlSums()));
        return ComputedPage.newBuilder()
                .setContent(page.content())
                .setRoot(ByteString.copyFrom(page.root().asBytes()))
                .setSummary(
                        ResultEncoding.compressBytes(page.summary().toProto().toByteArray()))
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
        ResultSummary summary = ResultSummary.fromProto(
                parseMessage(
                        ResultSummaryMessage.parser(),
                        ResultEncoding.decompressBytes(page.getSummary()),
                        "A peer's page summary"),
                parameters);
        receivedPages.increment();
        return new Page(HashCode.fromBytes(page.getRoot().toByteArray()), page.getContent(), summary);
    }

    private ComputedPage callPeer(ComputePageRequest.Builder request) {
        return RegionResultsServiceGrpc.newBlockingStub(channels.getChannel(nodeId, TIMEOUT))
                .computePage(request.setInputs(inputs).build());
    }

    private synchronized ByteString encodeSumsOnce(List<ControlSums> controlSums) {
        if (encodedSums == null) {
            encodedSums = encodeSums(controlSums);
        }
        return encodedSums;
    }

    private static ByteString encodeSums(List<ControlSums> sums) {
        return ResultEncoding.compressBytes(ControlSumsCodec.encodeSums(sums).toByteArray());
    }

    private static List<ControlSums> decodeSums(ByteString content) {
        return ControlSumsCodec.decodeSums(parseMessage(
                ControlSumsList.parser(), ResultEncoding.decompressBytes(content), "A peer's control sums"));
    }
}
