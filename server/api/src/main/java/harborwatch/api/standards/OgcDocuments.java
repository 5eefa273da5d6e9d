package harborwatch.api.standards;

import static harborwatch.api.standards.OgcEndpoints.COLLECTION;
import static harborwatch.api.standards.OgcEndpoints.ROOT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import harborwatch.model.Degrees;
import harborwatch.model.TimeText;
import harborwatch.model.TrackRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The documents of OGC API Features, with links under one origin such as {@code https://node1:8401}. */
record OgcDocuments(String origin) {
    static final String GEOJSON = "application/geo+json";
    static final Map<String, List<String>> CONFORMANCE = Map.of(
            "conformsTo",
            List.of(
                    "http://www.opengis.net/spec/ogcapi-features-1/1.0/conf/core",
                    "http://www.opengis.net/spec/ogcapi-features-1/1.0/conf/geojson"));

    private static final String JSON = "application/json";
    /** Keeps nulls, since clients take a layer's fields from its first features. */
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    record Link(String rel, String type, String href) {}

    record Point(String type, List<Double> coordinates) {}

    record Feature(String type, String id, Point geometry, TrackProperties properties) {
        static Feature of(TrackProperties track) {
            return new Feature("Feature", track.track(), new Point("Point", List.of(track.lon(), track.lat())), track);
        }
    }

    /** Gives GDAL the fields' types, which it would otherwise guess from a page that may hold only nulls. */
    static byte[] xmlSchema() {
        try {
            return Resources.toByteArray(Resources.getResource(OgcDocuments.class, "tracks.xsd"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Map<String, Object> landingPage() {
        return Map.of(
                "title",
                "Harbor Watch",
                "links",
                List.of(
                        link("self", JSON, ROOT),
                        link("service-desc", "application/vnd.oai.openapi+json;version=3.1", "/v1/openapi.json"),
                        link("conformance", JSON, ROOT + "/conformance"),
                        link("data", JSON, ROOT + "/collections")));
    }

    Map<String, Object> collections(Map<String, Object> collection) {
        return Map.of("links", List.of(link("self", JSON, ROOT + "/collections")), "collections", List.of(collection));
    }

    Map<String, Object> collection(TrackRows tracks) {
        return Map.of(
                "id", "tracks",
                "title", "Live and unconfirmed tracks",
                "itemType", "feature",
                "extent", Map.of("spatial", Map.of("bbox", List.of(extent(tracks)))),
                "links",
                        List.of(
                                link("self", JSON, COLLECTION),
                                link("describedBy", "application/xml", COLLECTION + "/schema.xsd"),
                                link("items", GEOJSON, COLLECTION + "/items")));
    }

    /** The features at {@code [from, to)} of a selection, asked for with these query parameters. */
    byte[] page(Selection selection, int from, int to, Map<String, String> parameters, String snapshot) {
        List<Link> links = new ArrayList<>(List.of(itemsLink("self", parameters)));
        if (to < selection.size()) {
            var next = new TreeMap<>(parameters);
            next.put("after", TrackRows.idText(selection.ids()[to - 1]));
            next.put("snapshot", snapshot);
            links.add(itemsLink("next", next));
        }
        return MAPPER.writeValueAsBytes(MAPPER.createObjectNode()
                .put("type", "FeatureCollection")
                .put("timeStamp", TimeText.of(selection.tracks().logTime()))
                .put("numberMatched", selection.size())
                .put("numberReturned", to - from)
                .putPOJO("links", links)
                .putPOJO(
                        "features",
                        IntStream.range(from, to)
                                .mapToObj(selection::at)
                                .map(Feature::of)
                                .toList()));
    }

    byte[] item(TrackProperties track) {
        ObjectNode feature = MAPPER.valueToTree(Feature.of(track));
        Link self = link("self", GEOJSON, COLLECTION + "/items/" + track.track());
        return MAPPER.writeValueAsBytes(feature.putPOJO("links", List.of(self, link("collection", JSON, COLLECTION))));
    }

    private static List<Double> extent(TrackRows tracks) {
        if (tracks.size() == 0) {
            return List.of(-180.0, -90.0, 180.0, 90.0);
        }
        IntSummaryStatistics lat =
                IntStream.range(0, tracks.size()).map(tracks::latE7).summaryStatistics();
        IntSummaryStatistics lon =
                IntStream.range(0, tracks.size()).map(tracks::lonE7).summaryStatistics();
        return IntStream.of(lon.getMin(), lat.getMin(), lon.getMax(), lat.getMax())
                .mapToObj(Degrees::fromE7)
                .toList();
    }

    private Link itemsLink(String rel, Map<String, String> parameters) {
        String query = parameters.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + URLEncoder.encode(entry.getValue(), UTF_8))
                .collect(Collectors.joining("&"));
        return link(rel, GEOJSON, COLLECTION + "/items" + (query.isEmpty() ? "" : "?" + query));
    }

    private Link link(String rel, String type, String path) {
        return new Link(rel, type, origin + path);
    }
}
