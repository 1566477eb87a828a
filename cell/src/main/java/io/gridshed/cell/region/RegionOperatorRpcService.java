package io.gridshed.cell.region;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.gridshed.cell.control.CellChanges;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.http.ProblemException;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cell.proto.CellChangeRequest;
import io.gridshed.server.cell.proto.CellChangeResponse;
import io.gridshed.server.cell.proto.CellReadRequest;
import io.gridshed.server.cell.proto.CellReadResponse;
import io.gridshed.server.cell.proto.RegionOperatorServiceGrpc;
import io.gridshed.server.http.Exchange;
import io.gridshed.server.http.Problems;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.rpc.RpcResponses;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Serves this cell's part of the requests that a node of the region has authenticated and authorized. */
final class RegionOperatorRpcService extends RegionOperatorServiceGrpc.RegionOperatorServiceImplBase {
    private final CellChanges changes;
    private final Map<String, Route> readRoutesByPath;

    RegionOperatorRpcService(CellChanges changes, List<Route> cellRoutes) {
        this.changes = changes;
        readRoutesByPath = Maps.uniqueIndex(
                Iterables.filter(cellRoutes, route -> route.method().equals("GET")), Route::path);
    }

    @Override
    public void changeCell(CellChangeRequest request, StreamObserver<CellChangeResponse> observer) {
        RpcResponses.sendResponse(observer, () -> changes.runStep(request));
    }

    @Override
    public void readCell(CellReadRequest request, StreamObserver<CellReadResponse> observer) {
        RpcResponses.sendResponse(observer, () -> runRoute(request));
    }

    private CellReadResponse runRoute(CellReadRequest request) {
        Route route = readRoutesByPath.get(request.getPath());
        if (route == null) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("No route has path=" + request.getPath())
                    .asRuntimeException();
        }
        ByteString.Output body = ByteString.newOutput();
        try {
            route.handler()
                    .handleRequest(
                            new Request(
                                    new RelayedExchange(request),
                                    route,
                                    RegionCells.parseJson(request.getPrincipalJson(), Principal.class)),
                            body);
            return CellReadResponse.newBuilder()
                    .setBodyJson(body.toByteString())
                    .build();
        } catch (ProblemException | InvalidInputException e) {
            return CellReadResponse.newBuilder()
                    .setProblemJson(
                            Mappers.JSON.valueToTree(Problems.fromException(e)).toString())
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record RelayedExchange(CellReadRequest request) implements Exchange {
        @Override
        public @Nullable String findHeader(String name) {
            return null;
        }

        @Override
        public String getPathParameter(String name) {
            return request.getParametersOrThrow(name).getValues(0);
        }

        @Override
        public List<String> getQueryParameters(String name) {
            return request.getParametersOrDefault(name, CellReadRequest.Values.getDefaultInstance())
                    .getValuesList();
        }

        @Override
        public InputStream openBody(long maxBytes) {
            return InputStream.nullInputStream();
        }

        @Override
        public void setResponseHeader(String name, String value) {}

        @Override
        public void setResponseStatus(int statusCode) {}
    }
}
