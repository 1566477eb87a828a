package io.gridshed.cell.readings;

import io.gridshed.proto.premises.PremisesBatch;
import io.gridshed.proto.readings.PremisesCommit;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.readings.proto.HomeSeriesReply;
import io.gridshed.server.readings.proto.HomeSeriesRequest;
import io.gridshed.server.readings.proto.PremisesBatchReply;
import io.gridshed.server.readings.proto.PremisesCommitReply;
import io.gridshed.server.readings.proto.RegionPremisesServiceGrpc;
import io.gridshed.server.rpc.RpcResponses;
import io.gridshed.settlement.premises.MeterTable;
import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingsExpiredException;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Stages, commits and reads the readings of premises meters for the center. Calls block; they run on virtual threads. */
final class PremisesService extends RegionPremisesServiceGrpc.RegionPremisesServiceImplBase {
    private final BooleanSupplier isClockValid;
    private final ReadingValidator validator;
    private final ReplicatedLog log;
    private final ReadingsStateMachine readings;
    private final PremisesState state;

    PremisesService(
            BooleanSupplier isClockValid,
            ReadingValidator validator,
            ReplicatedLog log,
            ReadingsStateMachine readings) {
        this.isClockValid = isClockValid;
        this.validator = validator;
        this.log = log;
        this.readings = readings;
        state = readings.getPremises();
    }

    @Override
    public void checkBatch(PremisesBatch batch, StreamObserver<PremisesBatchReply> observer) {
        RpcResponses.sendResponse(observer, () -> processBatch(batch, /* isStored= */ false));
    }

    @Override
    public void stageBatch(PremisesBatch batch, StreamObserver<PremisesBatchReply> observer) {
        RpcResponses.sendResponse(observer, () -> processBatch(batch, /* isStored= */ true));
    }

    @Override
    public void commitImport(PremisesCommit commit, StreamObserver<PremisesCommitReply> observer) {
        RpcResponses.sendResponse(observer, () -> appendCommit(commit));
    }

    @Override
    public void readHome(HomeSeriesRequest request, StreamObserver<HomeSeriesReply> observer) {
        RpcResponses.sendResponse(observer, () -> readSeries(request));
    }

    PremisesBatchReply processBatch(PremisesBatch batch, boolean isStored) {
        if (!isClockValid.getAsBoolean()) {
            throw Status.UNAVAILABLE
                    .withDescription("The node has no valid region time")
                    .asRuntimeException();
        }
        long retentionStartMillis = validator.getRetentionStartMillis();
        long maxEndMillis = validator.getMaxEndMillis();
        String expiry = "is older than retention_days=" + validator.settings().retentionDays();
        var comparison = new PremisesComparison(
                state.createView(log.readBarrier().join(), batch.getImportId(), batch.getIsCorrection()),
                batch,
                (startMillis, endMillis) -> endMillis > maxEndMillis
                        ? "is in the future"
                        : startMillis >= retentionStartMillis || isPinnedReading(startMillis, endMillis)
                                ? null
                                : expiry);
        PremisesBatch reduced = comparison.compareBatch();
        if (isStored) {
            byte[] entry = ReadingsStateMachine.createEntry()
                    .setStagePremises(reduced)
                    .build()
                    .toByteArray();
            readings.checkEntry(entry);
            new ReadingAdmission(log, readings).appendEntry(entry).join();
        }
        return comparison.getReply();
    }

    PremisesCommitReply appendCommit(PremisesCommit commit) {
        log.appendEntry(ReadingsStateMachine.createEntry()
                        .setCommitPremises(commit)
                        .build()
                        .toByteArray())
                .join();
        log.readBarrier().join();
        boolean isCommitted = state.getImports().isCommitted(commit.getImportId());
        if (!isCommitted
                && !(commit.hasCorrection()
                        && readings.hasCorrection(commit.getCorrection().getRequestId()))) {
            throw Status.FAILED_PRECONDITION
                    .withDescription("The region was restored during the import, and lacks a batch")
                    .asRuntimeException();
        }
        log.awaitArchived(ArchiveScope.APPLIED_ENTRIES).join();
        return PremisesCommitReply.newBuilder().setIsRepeated(!isCommitted).build();
    }

    HomeSeriesReply readSeries(HomeSeriesRequest request) {
        long presentIndex = log.readBarrier().join();
        if (request.getReadingsIndex() > presentIndex) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("readings_index=%d exceeds the last index, %d"
                            .formatted(request.getReadingsIndex(), presentIndex))
                    .asRuntimeException();
        }
        PremisesView view =
                state.createView(request.getReadingsIndex() == 0 ? presentIndex : request.getReadingsIndex());
        ReadingGrid grid = state.series.grid;
        List<MeterTable.Assignment> assignments = view.listAssignments(request.getHomeId());
        var reply = HomeSeriesReply.newBuilder().setReadingsIndex(view.readingsIndex());
        try {
            view.readSums(
                    assignments.stream().map(List::of).toList(),
                    request.getStartMillis(),
                    request.getEndMillis(),
                    (row, index) -> reply.addRowsBuilder()
                            .setMeterId(view.tables()
                                    .meters()
                                    .getMeterId(assignments.get(index).meterIndex()))
                            .setStartMillis(grid.getStartMillis(row.firstInterval()))
                            .setIntervalSeconds(row.intervalCount() * grid.getIntervalSeconds())
                            .setImportWattHours(row.importWattHours())
                            .setExportWattHours(row.exportWattHours())
                            .setFlags(row.flags())
                            .setRevision(row.revision()));
        } catch (ReadingsExpiredException e) {
            throw Status.FAILED_PRECONDITION.withDescription(e.getMessage()).asRuntimeException();
        }
        return reply.build();
    }

    /** Readings on which a published result depends outlive the retention period, and can still be revised. */
    private boolean isPinnedReading(long startMillis, long endMillis) {
        return endMillis - startMillis <= LongRow.MAX_SECONDS * 1000L && readings.isPartitionPinned(startMillis);
    }
}
