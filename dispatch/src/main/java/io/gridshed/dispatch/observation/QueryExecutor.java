package io.gridshed.dispatch.observation;

import io.gridshed.proto.observation.ObservationAnswer;
import io.gridshed.proto.observation.ObservationQuery;
import java.util.List;

/** Runs a query on every {@link Partition} of a region. */
@FunctionalInterface
public interface QueryExecutor {
    /** Returns one answer per partition that holds a queried device. It may block, and any thread may call it. */
    List<ObservationAnswer> executeQuery(ObservationQuery query);
}
