package harborwatch.api.http;

import harborwatch.services.Json;
import harborwatch.services.access.Role;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * The interface's description: one written file for each group of endpoints, joined, with each operation's security
 * taken from its route. A test fails for a route with no description, and for a description with no route.
 */
final class OpenApi {
    private static final List<String> PARTS =
            List.of("core", "picture", "alerts", "zones", "archive", "sensors", "people", "cluster", "standards");

    record Route(HttpMethod method, String path, Access access) {}

    private OpenApi() {}

    static ObjectNode read() {
        ObjectNode document = Json.MAPPER.createObjectNode();
        for (String part : PARTS) {
            try (InputStream in = OpenApi.class.getResourceAsStream("/harborwatch/api/openapi/" + part + ".yaml")) {
                YAMLMapper.shared().readerForUpdating(document).readValue(in);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return document;
    }

    static String nameOf(String path) {
        return path.replaceAll(":(\\w+)", "{$1}");
    }

    static String nameOf(HttpMethod method) {
        return method.name().toLowerCase(Locale.ROOT);
    }

    static byte[] describe(List<Route> routes) {
        ObjectNode document = read();
        for (Route route : routes) {
            ArrayNode security = document.withObjectProperty("paths")
                    .withObjectProperty(nameOf(route.path))
                    .withObjectProperty(nameOf(route.method))
                    .putArray("security");
            if (route.access != Access.PUBLIC) {
                Arrays.stream(Role.values())
                        .filter(route.access::allows)
                        .forEach(role -> security.addObject().putArray("token").add(role.label()));
            }
        }
        return Json.MAPPER.writeValueAsBytes(document);
    }
}
