package io.gridshed.cell.results;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import io.gridshed.cell.results.VersionCalculator.ControlCut;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.server.results.proto.PageInputs;
import io.gridshed.server.upgrade.Release;
import io.gridshed.settlement.results.EventParticipants;
import io.gridshed.settlement.results.ParticipantPages;
import io.gridshed.settlement.verification.VerificationParameters;
import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Both sides of computing a large version on all voters. See journal/results-on-all-voters.md. Thread-safe. */
final class PageSharing {
    /** Below this, the peers' barriers and set-up take about as long as the version. */
    static final int MIN_PARTICIPANT_COUNT = 50_000;

    /** What a node computes a version from. */
    record Inputs(
            ControlCut cut,
            ParticipantPages participants,
            StoredReadings readings,
            @Nullable PublishedVersion previous) {
        LocalPages createPages() {
            return new LocalPages(participants, readings, previous);
        }
    }

    private final NodeContext context;
    private final LoadingCache<PageInputs, LocalPages> pagesByInputs;
    private final Counter sharedPages;

    /** @param loadInputs waits until this node has applied what the leader had, and returns this node's inputs as of the same indexes */
    PageSharing(NodeContext context, Function<PageInputs, Inputs> loadInputs) {
        this.context = context;
        sharedPages = context.metrics().counter("gridshed.results.shared.pages");
        pagesByInputs = CacheBuilder.newBuilder()
                .maximumSize(1)
                .expireAfterAccess(Duration.ofSeconds(30))
                .build(CacheLoader.from(expected -> checkInputs(expected, loadInputs.apply(expected))));
    }

    static VerificationParameters parseParameters(PageInputs inputs) {
        return ResultEncoding.decompressJson(inputs.getParameters(), VerificationParameters.class);
    }

    /** Returns the other voters, or none for a small version and for one of homes, whose strata each node derives from its own registry. */
    List<RemotePages> listPeers(Inputs inputs) {
        if (!(inputs.participants instanceof EventParticipants devices)
                || devices.countParticipants() < MIN_PARTICIPANT_COUNT) {
            return List.of();
        }
        PageInputs description = describeInputs(inputs, devices);
        return context.getPeers().stream()
                .filter(NodeConfig::isVoter)
                .map(peer -> new RemotePages(context.channels(), peer.id(), description, sharedPages))
                .toList();
    }

    /** Blocks until this node has the inputs. */
    LocalPages getPages(PageInputs inputs) {
        return pagesByInputs.getUnchecked(inputs);
    }

    /** Frees the inputs of a finished version. */
    void expireInputs() {
        pagesByInputs.cleanUp();
    }

    private static LocalPages checkInputs(PageInputs expected, Inputs inputs) {
        if (inputs.participants instanceof EventParticipants devices
                && describeInputs(inputs, devices).equals(expected)) {
            return inputs.createPages();
        }
        throw Status.FAILED_PRECONDITION
                .withDescription("This node's code or inputs of event_id=%s differ from the caller's"
                        .formatted(expected.getEventId()))
                .asRuntimeException();
    }

    private static PageInputs describeInputs(Inputs inputs, EventParticipants devices) {
        return PageInputs.newBuilder()
                .setRelease(Release.getCodeHash())
                .setEventId(inputs.cut.event().getEventId())
                .setControlIndex(inputs.cut.controlIndex())
                .setReadingsIndex(inputs.readings.readingsIndex())
                .setParameters(ResultEncoding.compressJson(inputs.readings.parameters()))
                .setPreviousHash(
                        inputs.previous == null
                                ? ""
                                : inputs.previous.published().hash())
                .setDerivedHash(ByteString.copyFrom(devices.hashDerivedInputs().asBytes()))
                .build();
    }
}
