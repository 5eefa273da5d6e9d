package harborwatch.api.http;

import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.MimeMapping;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves the console's files from the class path. Vert.x's StaticHandler would look in the working directory first,
 * and unpack the files into a temporary folder that every killed node leaves behind.
 */
final class Page {
    private static final String ROOT = "/harborwatch/web";
    private static final Pattern FILE = Pattern.compile("(/[\\w-][\\w.-]{0,99}){1,8}\\.\\w{1,8}");

    private final Map<String, byte[]> files = new ConcurrentHashMap<>();

    void serve(RoutingContext request) {
        String path = request.normalizedPath().equals("/") ? "/index.html" : request.normalizedPath();
        byte[] file = FILE.matcher(path).matches() ? files.computeIfAbsent(path, Page::load) : null;
        if (file == null) {
            request.fail(404);
            return;
        }
        // The names under assets hold a hash of the content.
        String caching = path.startsWith("/assets/") ? "public, max-age=31536000, immutable" : "no-cache";
        String type = Objects.requireNonNullElse(MimeMapping.mimeTypeForFilename(path), "application/octet-stream");
        request.response().putHeader(HttpHeaders.CACHE_CONTROL, caching);
        Replies.bytes(request, type.startsWith("text/") ? type + "; charset=utf-8" : type, file);
    }

    private static byte @Nullable [] load(String path) {
        try (InputStream in = Page.class.getResourceAsStream(ROOT + path)) {
            return in == null ? null : in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
