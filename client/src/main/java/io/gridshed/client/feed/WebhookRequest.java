package io.gridshed.client.feed;

import com.google.common.net.InetAddresses;
import io.gridshed.files.format.Checks;
import java.net.URI;
import java.net.URISyntaxException;

/** Sets a webhook's address: HTTPS, or HTTP on the loopback interface. */
public record WebhookRequest(String url) {
    private static final int MAX_URL_LENGTH = 2000;
    private static final int MAX_PORT = 65_535;

    public WebhookRequest {
        Checks.checkInput(
                url != null && url.length() <= MAX_URL_LENGTH && isPermitted(url),
                "url must be an https URL, or an http URL of a loopback address, with no user name and at most "
                        + MAX_URL_LENGTH + " characters");
    }

    private static boolean isPermitted(String url) {
        try {
            var uri = new URI(url);
            String host = uri.getHost();
            return host != null
                    && uri.getUserInfo() == null
                    && uri.getPort() <= MAX_PORT
                    && ("https".equals(uri.getScheme()) || ("http".equals(uri.getScheme()) && isLoopback(host)));
        } catch (URISyntaxException _) {
            return false;
        }
    }

    private static boolean isLoopback(String host) {
        return host.equals("localhost")
                || (InetAddresses.isUriInetAddress(host)
                        && InetAddresses.forUriString(host).isLoopbackAddress());
    }
}
