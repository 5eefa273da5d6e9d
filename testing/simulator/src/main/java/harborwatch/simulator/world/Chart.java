package harborwatch.simulator.world;

import harborwatch.model.Degrees;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Traffic;
import harborwatch.simulator.world.Plane.Point;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A scenario's land, lanes and stations as GeoJSON, for the officers' map. */
public final class Chart {
    private static final int WRECK_M = 200;

    private final Plane plane;
    private final List<String> features = new ArrayList<>();

    private Chart(Plane plane) {
        this.plane = plane;
    }

    public static String geoJson(Scenario scenario) {
        var chart = new Chart(new Plane(scenario.site()));
        Traffic traffic = scenario.traffic();
        double end = traffic.lengthM() / 2;
        Coast.land().forEach(ring -> chart.add("land", "", "Polygon", "[" + chart.positions(ring) + "]"));
        for (int lane = 0; lane < Shipyard.SEA_LANES; lane++) {
            double y = Shipyard.seaLaneY(lane);
            chart.add("lane", "", "LineString", chart.positions(List.of(new Point(-end, y), new Point(end, y))));
        }
        chart.add("port", "Tessaly Harbor", "Point", chart.position(new Point(0, Coast.NEAR_SIDE_Y - 1_200)));
        int radars = scenario.sensors().radars();
        for (int radar = 0; radar < radars; radar++) {
            chart.add("radar", "Radar " + (radar + 1), "Point", chart.position(Coast.station(radar, radars)));
        }
        return "{\"type\":\"FeatureCollection\",\"bbox\":" + chart.bbox(end) + ",\"features\":[\n"
                + String.join(",\n", chart.features) + "\n]}\n";
    }

    /** Some zones to stand a watch over, as {@code POST /v1/zones} takes them. The first is across a lane, so it soon calls. */
    public static String zones(Scenario scenario) {
        var chart = new Chart(new Plane(scenario.site()));
        double x = scenario.traffic().lengthM() / 8;
        double lane = Shipyard.seaLaneY(0);
        String cable = chart.positions(List.of(new Point(-x, Coast.NEAR_SIDE_Y), new Point(-x, Coast.FAR_SIDE_Y)));
        return Stream.of(
                        zone(
                                "wreck",
                                "Wreck",
                                "Point",
                                chart.position(new Point(x, lane)),
                                WRECK_M,
                                "'on':'enter','kinds':['vessel']"),
                        zone(
                                "cable",
                                "Power cable",
                                "LineString",
                                cable,
                                100,
                                "'on':'dwell','after_s':120,'under_mps':1,'kinds':['vessel']"),
                        zone("roads", "Roads", "Point", chart.position(new Point(0, lane)), 1_500, "'on':'spoof'"))
                .collect(Collectors.joining(",", "{'type':'FeatureCollection','features':[", "]}"))
                .replace('\'', '"');
    }

    private static String zone(String id, String name, String type, String coordinates, int radiusM, String rule) {
        return "{'type':'Feature','id':'" + id + "','geometry':{'type':'" + type + "','coordinates':" + coordinates
                + "},'properties':{'name':'" + name + "','radius_m':" + radiusM + ",'rules':[{" + rule + "}]}}";
    }

    private void add(String kind, String name, String type, String coordinates) {
        String named = name.isEmpty() ? "" : ",\"name\":\"" + name + "\"";
        features.add("{\"type\":\"Feature\",\"properties\":{\"kind\":\"" + kind + "\"" + named
                + "},\"geometry\":{\"type\":\"" + type + "\",\"coordinates\":" + coordinates + "}}");
    }

    private String bbox(double end) {
        var lats = new IntSummaryStatistics();
        var lons = new IntSummaryStatistics();
        for (double x : new double[] {-end, end}) {
            for (double y : new double[] {Coast.NEAR_SIDE_Y, Coast.FAR_SIDE_Y}) {
                lats.accept(plane.latE7(x, y));
                lons.accept(plane.lonE7(x, y));
            }
        }
        return degrees(lons.getMin(), lats.getMin(), lons.getMax(), lats.getMax());
    }

    private String positions(List<Point> points) {
        return points.stream().map(this::position).collect(Collectors.joining(",", "[", "]"));
    }

    private String position(Point at) {
        return degrees(plane.lonE7(at.x(), at.y()), plane.latE7(at.x(), at.y()));
    }

    private static String degrees(int... units) {
        return Arrays.stream(units)
                .mapToObj(value -> String.format(Locale.ROOT, "%.5f", Degrees.fromE7(value)))
                .collect(Collectors.joining(",", "[", "]"));
    }
}
