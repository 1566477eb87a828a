package io.gridshed.server.rpc;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSetMultimap;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;

/** Which sites may call each RPC method. Nobody may call a method that has no row. */
final class RpcAccess {
    /** The keys omit the service's package, which holds only its version. */
    private static final ImmutableSetMultimap<String, Caller> CALLERS_BY_METHOD =
            ImmutableSetMultimap.<String, Caller>builder()
                    .put("CenterTokenService/CheckToken", Caller.OTHER_CELL)
                    .put("DigestService/Subscribe", Caller.SAME_SITE)
                    .putAll("NodeVersionService/GetNodeVersion", Caller.CENTER, Caller.SAME_SITE)
                    .put("MeterService/ListFaultyMeters", Caller.CENTER)
                    .put("RegionPremisesService/CheckBatch", Caller.CENTER)
                    .put("RegionPremisesService/CommitImport", Caller.CENTER)
                    .put("RegionPremisesService/ReadHome", Caller.CENTER)
                    .put("RegionPremisesService/StageBatch", Caller.CENTER)
                    .put("PartitionService/QueryPartition", Caller.SAME_SITE)
                    .put("ReadingForwardingService/ForwardReadings", Caller.OTHER_CELL)
                    .putAll("RegionClockService/ReadClock", Caller.values())
                    .putAll("RegionConnectorService/FindUnreleasedEquipment", Caller.CENTER, Caller.OTHER_CELL)
                    .put("RegionConnectorService/ListConnectedProcesses", Caller.CENTER)
                    .put("RegionControlService/ApplyRegistryChange", Caller.CENTER)
                    .put("RegionControlService/DeliverEvent", Caller.CENTER)
                    .put("RegionControlService/GetDeviceStatus", Caller.CENTER)
                    .put("RegionControlService/GetEventStatus", Caller.CENTER)
                    .put("RegionControlService/GetRegionStatus", Caller.CENTER)
                    .put("RegionControlService/GetRoundDevices", Caller.CENTER)
                    .put("RegionControlService/ListLocalActions", Caller.CENTER)
                    .put("RegionControlService/ListOwnershipLists", Caller.CENTER)
                    .put("RegionControlService/RaiseClusterVersion", Caller.CENTER)
                    .put("RegionControlService/QuoteEvent", Caller.CENTER)
                    .put("RegionControlService/ForecastCapacity", Caller.CENTER)
                    .put("RegionOperatorService/ChangeCell", Caller.SAME_REGION)
                    .put("RegionOperatorService/ReadCell", Caller.SAME_REGION)
                    .put("RegionReadingsService/CheckReadings", Caller.CENTER)
                    .put("RegionReadingsService/StoreReadings", Caller.CENTER)
                    .put("RegionResultsService/ComputeSummedLoad", Caller.CENTER)
                    .put("RegionResultsService/ComputePage", Caller.SAME_SITE)
                    .putAll("RegionResultsService/ComputeView", Caller.CENTER, Caller.SAME_SITE)
                    .putAll("RegionResultsService/GetProof", Caller.CENTER, Caller.SAME_REGION)
                    .put("RegionResultsService/ListNewVersions", Caller.CENTER)
                    .putAll("RegionResultsService/ListVersions", Caller.CENTER, Caller.SAME_REGION)
                    .putAll("RegionResultsService/ReadPage", Caller.CENTER, Caller.SAME_REGION)
                    .put("RegionResultsService/ReadMeasuredRows", Caller.CENTER)
                    .putAll("RegionResultsService/RequestVersion", Caller.CENTER, Caller.SAME_REGION)
                    .put("RegionRoundService/DeriveRound", Caller.SAME_SITE)
                    .put("RelayService/RelayCall", Caller.SAME_SITE)
                    .put("UploadRelayService/RelayEntry", Caller.SAME_SITE)
                    .build();

    /** The caller's site, as seen from the server's. */
    private enum Caller {
        SAME_SITE,
        /** Any cell of the server's region, its own included. */
        SAME_REGION,
        CENTER,
        /** In any region. */
        OTHER_CELL
    }

    private RpcAccess() {}

    static boolean isPermitted(String fullMethodName, String callerSite, String serverSite, CellMap cellMap) {
        ImmutableSet<Caller> callers =
                CALLERS_BY_METHOD.get(fullMethodName.substring(fullMethodName.lastIndexOf('.') + 1));
        if (callers.contains(Caller.SAME_REGION)
                && cellMap.getRegion(callerSite).equals(cellMap.getRegion(serverSite))) {
            return true;
        }
        if (callerSite.equals(serverSite)) {
            return callers.contains(Caller.SAME_SITE);
        }
        return callers.contains(callerSite.equals(ClusterConfig.CENTER) ? Caller.CENTER : Caller.OTHER_CELL);
    }

    /** Connectors may call only such a method, and nodes may not. */
    static boolean isForConnectors(String fullMethodName) {
        return fullMethodName.endsWith(".ConnectorLinkService/ExchangeBatches");
    }
}
