package harborwatch.api.cluster;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.FormatException;
import harborwatch.services.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/** {@code GET /v1/map}: what the operator wants drawn under the tracks. */
public final class MapEndpoints implements Endpoints {
    private final byte[] reply;

    public MapEndpoints(
            Optional<Path> geojson, Optional<String> tiles, Optional<String> attribution, boolean isExercise)
            throws IOException {
        ObjectNode map = Json.MAPPER.createObjectNode().putNull("geojson");
        map.put("tiles", tiles.orElse(null))
                .put("attribution", attribution.orElse(null))
                .put("exercise", isExercise);
        if (geojson.isPresent()) {
            try {
                map.set("geojson", Json.MAPPER.readTree(Files.readAllBytes(geojson.get())));
            } catch (JacksonException e) {
                throw new FormatException("map.geojson: " + geojson.get() + " is not JSON: " + e.getOriginalMessage());
            }
        }
        reply = Json.MAPPER.writeValueAsBytes(map);
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/map", Access.SETTING, request -> Replies.bytes(request, "application/json", reply));
    }
}
