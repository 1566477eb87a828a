package io.gridshed.center;

import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.cell.proto.ClockReading;
import io.gridshed.server.cell.proto.ReadClockRequest;
import io.gridshed.server.cell.proto.RegionClockServiceGrpc;
import io.grpc.stub.StreamObserver;

/** Lets a starting cell compare its time with this host's wall clock. */
public final class WallClockService extends RegionClockServiceGrpc.RegionClockServiceImplBase {
    private final TimeSource timeSource;

    public WallClockService(TimeSource timeSource) {
        this.timeSource = timeSource;
    }

    @Override
    public void readClock(ReadClockRequest request, StreamObserver<ClockReading> observer) {
        observer.onNext(ClockReading.newBuilder()
                .setWallMillis(timeSource.getEpochMillis())
                .build());
        observer.onCompleted();
    }
}
