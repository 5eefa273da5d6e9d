package harborwatch.api.http;

import io.vertx.core.buffer.Buffer;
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
    private static final Pattern FILE = Pattern.compile("(/[\\w-][\\w.-]*)+\\.\\w+");

    private final Map<String, Buffer> files = new ConcurrentHashMap<>();

    void serve(RoutingContext request) {
        String path = request.normalizedPath().equals("/") ? "/index.html" : request.normalizedPath();
        Buffer file = FILE.matcher(path).matches() ? files.computeIfAbsent(path, Page::load) : null;
        if (file == null) {
            request.fail(404);
            return;
        }
        // The names under assets hold a hash of the content.
        String caching = path.startsWith("/assets/") ? "public, max-age=31536000, immutable" : "no-cache";
        String type = Objects.requireNonNullElse(MimeMapping.mimeTypeForFilename(path), "application/octet-stream");
        request.response()
                .putHeader(HttpHeaders.CACHE_CONTROL, caching)
                .putHeader(HttpHeaders.CONTENT_TYPE, type.startsWith("text/") ? type + "; charset=utf-8" : type)
                .end(file);
    }

    private static @Nullable Buffer load(String path) {
        try (InputStream in = Page.class.getResourceAsStream(ROOT + path)) {
            return in == null ? null : Buffer.buffer(in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
