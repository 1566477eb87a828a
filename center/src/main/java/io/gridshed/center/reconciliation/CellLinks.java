package io.gridshed.center.reconciliation;

import com.google.common.collect.ImmutableMap;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.http.ProblemType;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.server.node.Futures;
import io.gridshed.server.node.LiveConfig;
import io.gridshed.server.node.NodeContext;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The links to all regions, in the order of the configuration. */
public final class CellLinks {
    private static final Logger LOG = LoggerFactory.getLogger(CellLinks.class);

    private final String localNodeId;
    private final LiveConfig liveConfig;
    private volatile ImmutableMap<String, CellLink> links = ImmutableMap.of();

    /**
     * The result of calling several regions.
     *
     * @param unreachableRegions the regions whose call failed, other than with {@code NOT_FOUND}
     * @param overloadedRegions those of them that are in contact, but too busy to answer
     */
    public record Answers<R>(
            SortedMap<String, R> byRegion, List<String> unreachableRegions, List<String> overloadedRegions) {}

    public CellLinks(NodeContext context, Duration callTimeout) {
        localNodeId = context.node().id();
        liveConfig = context.liveConfig();
        liveConfig.forEachRegion(region -> addLink(
                new CellLink(region, context.channels().getSiteClient(region), context.timeSource(), callTimeout)));
    }

    private synchronized void addLink(CellLink link) {
        links = ImmutableMap.<String, CellLink>builder()
                .putAll(links)
                .put(link.getRegion(), link)
                .buildOrThrow();
    }

    /** Calls {@code listener} once for the link of each present or future region. */
    public void forEachLink(Consumer<CellLink> listener) {
        liveConfig.forEachRegion(region -> listener.accept(getLink(region)));
    }

    public CellMap getCellMap() {
        return liveConfig.getConfig().getCellMap();
    }

    public String getLocalNodeId() {
        return localNodeId;
    }

    public List<CellLink> listLinks() {
        return List.copyOf(links.values());
    }

    /** Returns the last answer to a status call of each region that has given one. */
    public List<CellLink.Contact> listContacts() {
        return links.values().stream()
                .flatMap(link -> link.getLastContact().stream())
                .toList();
    }

    /** @throws InvalidInputException if the cluster has no such region */
    public CellLink getLink(String region) {
        CellLink link = links.get(region);
        if (link == null) {
            throw new InvalidInputException("unknown region '" + region + "'; expected one of " + links.keySet());
        }
        return link;
    }

    /** As {@link #callRegions}, but fails with status 429 instead of reporting an overloaded region as unreachable. */
    public <R> Answers<R> readRegions(Collection<String> regions, Function<CellLink, CompletableFuture<R>> request) {
        Answers<R> answers = callRegions(regions, request);
        if (!answers.overloadedRegions().isEmpty()) {
            throw ProblemType.OVERLOADED.createException(getCellMap().describeCells(answers.overloadedRegions())
                    + " are reachable but busy. Retry in a second.");
        }
        return answers;
    }

    /** Calls {@code regions} in parallel, and waits until each has answered or timed out. */
    public <R> Answers<R> callRegions(Collection<String> regions, Function<CellLink, CompletableFuture<R>> request) {
        Map<String, CompletableFuture<R>> calls = new TreeMap<>();
        regions.forEach(region -> calls.put(region, request.apply(getLink(region))));
        SortedMap<String, R> answers = new TreeMap<>();
        List<String> unreachableRegions = new ArrayList<>();
        List<String> overloadedRegions = new ArrayList<>();
        calls.forEach((region, call) -> {
            try {
                answers.put(region, Futures.awaitResult(call));
            } catch (StatusRuntimeException e) {
                Status.Code code = e.getStatus().getCode();
                if (code != Status.Code.NOT_FOUND) {
                    unreachableRegions.add(region);
                }
                if (code == Status.Code.RESOURCE_EXHAUSTED) {
                    overloadedRegions.add(region);
                } else if (code != Status.Code.NOT_FOUND && code != Status.Code.UNAVAILABLE) {
                    LOG.warn("A call to region={} failed: {}", region, e.getMessage());
                }
            }
        });
        return new Answers<>(answers, unreachableRegions, overloadedRegions);
    }
}
