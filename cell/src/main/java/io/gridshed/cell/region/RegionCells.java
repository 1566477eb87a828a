package io.gridshed.cell.region;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JavaType;
import com.google.common.collect.Maps;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.http.ProblemType;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cell.proto.RegionOperatorServiceGrpc;
import io.gridshed.server.cell.proto.RegionOperatorServiceGrpc.RegionOperatorServiceBlockingStub;
import io.gridshed.server.http.Problems;
import io.gridshed.server.node.Futures;
import io.gridshed.server.node.NodeContext;
import io.grpc.StatusRuntimeException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Calls the cells of this node's region, its own included, so that a node without a majority still serves the others. */
record RegionCells(NodeContext context) {
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);

    String getRegion() {
        return getCellMap().getRegion(context.node().site());
    }

    CellMap getCellMap() {
        return context.config().getCellMap();
    }

    List<String> listCells() {
        return getCellMap().listCells(getRegion());
    }

    boolean isSplit() {
        return getCellMap().isSplit(getRegion());
    }

    /** Calls {@code cells} concurrently, and returns the responses of those that answer within {@code timeout}. */
    <R> SortedMap<String, R> callCells(
            Collection<String> cells, Duration timeout, Function<RegionOperatorServiceBlockingStub, R> call) {
        Map<String, CompletableFuture<R>> calls = Maps.toMap(
                cells,
                cell -> context.channels()
                        .getSiteClient(cell)
                        .callSiteAsync(
                                timeout,
                                HEDGE_DELAY,
                                channel -> call.apply(RegionOperatorServiceGrpc.newBlockingStub(channel))));
        SortedMap<String, R> responses = new TreeMap<>();
        calls.forEach((cell, response) -> {
            try {
                responses.put(cell, Futures.awaitResult(response));
            } catch (StatusRuntimeException e) {
                if (!Problems.fromException(e).hasType(ProblemType.UNAVAILABLE)) {
                    throw e;
                }
            }
        });
        return responses;
    }

    /** Returns the cells that have no entry in {@code responses}. */
    List<String> listSilentCells(Map<String, ?> responses) {
        return listCells().stream().filter(cell -> !responses.containsKey(cell)).toList();
    }

    static Object parseJson(String json, JavaType type) {
        try {
            return Mappers.JSON.readValue(json, type);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    static <T> T parseJson(String json, Class<T> type) {
        return type.cast(parseJson(json, Mappers.JSON.constructType(type)));
    }
}
