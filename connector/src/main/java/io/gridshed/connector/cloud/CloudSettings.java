package io.gridshed.connector.cloud;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.net.InetAddresses;
import java.net.URI;

/**
 * The {@code settings} of a connector of the kind {@code vendor_cloud}.
 *
 * @param requestsPerSecond the quota of one region, which its cells divide equally
 * @param batchSize the most devices or groups in one request
 */
public record CloudSettings(
        URI url, @JsonProperty("requests_per_s") double requestsPerSecond, int batchSize) {
    public static final int MAX_BATCH_SIZE = 2000;

    public CloudSettings {
        checkArgument(url != null && url.getHost() != null, "url=%s must be the absolute URL of the vendor's API", url);
        checkArgument(
                "https".equals(url.getScheme()) || ("http".equals(url.getScheme()) && isLoopback(url.getHost())),
                "url=%s must use https, or http with a loopback address",
                url);
        checkArgument(requestsPerSecond > 0, "requests_per_s=%s must be positive", requestsPerSecond);
        checkArgument(
                batchSize >= 1 && batchSize <= MAX_BATCH_SIZE,
                "batch_size=%s must be from 1 to %s",
                batchSize,
                MAX_BATCH_SIZE);
    }

    private static boolean isLoopback(String host) {
        return InetAddresses.isUriInetAddress(host)
                && InetAddresses.forUriString(host).isLoopbackAddress();
    }
}
