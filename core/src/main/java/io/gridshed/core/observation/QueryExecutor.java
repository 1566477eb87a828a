package io.gridshed.core.observation;

import io.gridshed.core.observation.proto.ObservationAnswer;
import io.gridshed.core.observation.proto.ObservationQuery;
import java.util.List;

/** Runs a query on every {@link Partition} of a region. */
@FunctionalInterface
public interface QueryExecutor {
    /** Returns one answer per partition that holds a queried device. It may block, and any thread may call it. */
    List<ObservationAnswer> executeQuery(ObservationQuery query);
}
