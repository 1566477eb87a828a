package io.gridshed.simulator.check;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.history.ResultRowRecord;
import java.util.Objects;

/** Names one result version. {@code site} is a region, or {@code center}. */
record ResultVersionKey(String eventId, String site, int version) {
    static ResultVersionKey fromManifest(ResultRecord manifest) {
        return new ResultVersionKey(
                manifest.eventId(),
                Objects.requireNonNullElse(manifest.region(), ClusterConfig.CENTER),
                manifest.version());
    }

    static ResultVersionKey fromRow(ResultRowRecord row) {
        return new ResultVersionKey(row.eventId(), row.region(), row.version());
    }

    ResultVersionKey withVersion(int otherVersion) {
        return new ResultVersionKey(eventId, site, otherVersion);
    }

    @Override
    public String toString() {
        return "version=" + version + " of event_id=" + eventId + " at site=" + site;
    }
}
