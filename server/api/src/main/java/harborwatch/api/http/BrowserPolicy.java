package harborwatch.api.http;

import com.google.common.net.InetAddresses;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What browsers may do with this server. The page may call any node, so that it can move when its own fails. No
 * other site may call or frame it. No cookie grants anything, so another site has no sign-in to borrow.
 */
final class BrowserPolicy {
    private static final Pattern IPV6_HOST = Pattern.compile("\\[[0-9a-f:]+]");

    private final ApiConfig config;

    BrowserPolicy(ApiConfig config) {
        this.config = config;
    }

    void apply(RoutingContext request) {
        HttpServerResponse response = request.response()
                .putHeader("X-Content-Type-Options", "nosniff")
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-store");
        String origin = request.request().getHeader(HttpHeaders.ORIGIN);
        if (origin != null
                && Stream.of(config.nodeUrls(), config.otherUrls())
                        .flatMap(BrowserPolicy::originsOf)
                        .anyMatch(origin::equals)) {
            // The console's view asks with credentials only to get connections of its own.
            response.putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
                    .putHeader(HttpHeaders.ACCESS_CONTROL_EXPOSE_HEADERS, "ETag")
                    .putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_CREDENTIALS, "true");
            if (request.request().method().equals(HttpMethod.OPTIONS)) {
                response.putHeader(
                                HttpHeaders.ACCESS_CONTROL_ALLOW_HEADERS,
                                "Authorization, Content-Type, If-Match, If-None-Match")
                        .putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_METHODS, "PUT, DELETE")
                        .putHeader(HttpHeaders.ACCESS_CONTROL_MAX_AGE, "7200")
                        .setStatusCode(204)
                        .end();
                return;
            }
        }
        request.next();
    }

    void applyToPage(RoutingContext request) {
        String sources = Stream.concat(originsOf(config.nodeUrls()), config.tileOrigins().stream())
                // A policy cannot name an IPv6 address.
                .map(origin -> IPV6_HOST.matcher(origin).replaceFirst("*"))
                .distinct()
                .collect(Collectors.joining(" "));
        String policy = String.join(
                "; ",
                "default-src 'self'",
                "connect-src 'self' " + sources,
                "img-src 'self' data: blob: " + String.join(" ", config.tileOrigins()),
                "style-src 'self' 'unsafe-inline'",
                "worker-src 'self' blob:",
                "object-src 'none'",
                "base-uri 'none'",
                "form-action 'none'",
                "frame-ancestors 'none'");
        request.response()
                .putHeader("Content-Security-Policy", policy)
                .putHeader("Referrer-Policy", "no-referrer")
                .putHeader("Cross-Origin-Opener-Policy", "same-origin");
        request.next();
    }

    /** As a browser writes it: in small letters, with the shortest form of an address, and no default port. */
    private static String originOf(String url) {
        return IPV6_HOST
                .matcher(url.toLowerCase(Locale.ROOT))
                .replaceFirst(host -> InetAddresses.toUriString(InetAddresses.forUriString(host.group())))
                .replaceFirst("^(https://.*):443$|^(http://.*):80$", "$1$2");
    }

    /** People type localhost for 127.0.0.1. */
    private static Stream<String> originsOf(Supplier<List<String>> urls) {
        return urls.get().stream()
                .map(BrowserPolicy::originOf)
                .flatMap(url -> Stream.of(url, url.replace("//127.0.0.1:", "//localhost:")))
                .distinct();
    }
}
