package harborwatch.simulator.world;

import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import harborwatch.model.Cells;
import harborwatch.model.Kind;
import harborwatch.simulator.scenario.Traffic;
import harborwatch.simulator.world.Plane.Point;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Lays out the anchorages, lanes and airways, and puts the objects on them. */
final class Shipyard {
    private static final double HARBOR_RADIUS_M_PER_ROOT_VESSEL = 4_000 / Math.sqrt(5_000);
    private static final int HARBOR_ANCHORAGES = 8;
    private static final int HARBOR_LANES = 6;
    private static final double HARBOR_BERTH_M = 45;
    private static final double SEA_BERTH_M = 130;
    private static final int SEA_ANCHORAGE_VESSELS = 200;
    /** Anchorages lie inshore of this line, and traffic keeps outside it. */
    private static final double FAIRWAY_Y = -2_500;

    static final int SEA_LANES = 4;
    private static final int LONG_HULL_ONE_IN = 20;
    private static final int CONVOY_VESSELS = 8;
    private static final double CONVOY_GAP_M = 60;

    private final Traffic traffic;
    private final boolean withHulls;
    private final Plane plane;
    private final RandomGenerator random;
    private final double harborRadiusM;
    private final List<Craft> fleet = new ArrayList<>();
    private final Set<Point> takenCorners = new HashSet<>();

    Shipyard(Traffic traffic, boolean withHulls, Plane plane, RandomGenerator random) {
        this.withHulls = withHulls;
        this.traffic = traffic;
        this.plane = plane;
        this.random = random;
        harborRadiusM = HARBOR_RADIUS_M_PER_ROOT_VESSEL * Math.sqrt(traffic.harbor() / traffic.harborDensity());
    }

    /** Neighbours on the water are neighbours in the result, which spares the processor's cache. */
    Craft[] build() {
        harbor();
        fleet.forEach(craft -> craft.inHarbor = true);
        giveHulls(6, 25);
        seaAnchorages();
        giveHulls(10, 90);
        Runnable inLane = () -> vessel(seaLane(), random.nextDouble(), random.nextDouble(4, 11));
        repeat(traffic.inLanes() / LONG_HULL_ONE_IN, inLane);
        giveHulls(100, 400);
        repeat(traffic.inLanes() - traffic.inLanes() / LONG_HULL_ONE_IN, inLane);
        giveHulls(12, 100);
        for (int left = traffic.inConvoys(); left > 0; left -= CONVOY_VESSELS) {
            convoy(Math.min(left, CONVOY_VESSELS));
        }
        repeat(traffic.ferries(), this::ferry);
        repeat(traffic.roaming(), () -> roamAtSea(Kind.VESSEL, random.nextDouble(2, 9), random.nextDouble(1, 6), 0));
        repeat(traffic.agile(), () -> roamAtSea(Kind.VESSEL, random.nextDouble(8, 16), random.nextDouble(10, 20), 0));
        repeat(traffic.aircraft(), this::aircraft);
        repeat(traffic.drones(), this::drone);
        repeat(traffic.onEdges(), this::onEdge);
        giveHulls(6, 30);
        fleet.sort(Comparator.comparingDouble(craft -> craft.x));
        return fleet.toArray(Craft[]::new);
    }

    /** To the vessels that have none yet. Short ones are commoner. */
    private void giveHulls(double shortestM, double longestM) {
        fleet.stream()
                .filter(craft -> withHulls && craft.kind() == Kind.VESSEL && craft.lengthM == 0)
                .forEach(craft -> craft.lengthM = shortestM * Math.pow(longestM / shortestM, random.nextDouble()));
    }

    private void harbor() {
        int anchored = traffic.harbor() * 2 / 5;
        for (int anchorage = 0; anchorage < HARBOR_ANCHORAGES; anchorage++) {
            int vessels = (anchored + anchorage) / HARBOR_ANCHORAGES;
            anchorage(polar(0.9 * harborRadiusM, anchorage + 0.5, HARBOR_ANCHORAGES), vessels, HARBOR_BERTH_M);
        }
        int inLanes = traffic.harbor() * 3 / 10;
        repeat(inLanes, this::inHarborLane);
        Supplier<Point> waypoints = () -> inDisc(new Point(0, 0), 0.8 * harborRadiusM);
        repeat(traffic.harbor() - anchored - inLanes, () -> {
            Point home = waypoints.get();
            Supplier<Point> nearHome = () -> {
                Point goal = inDisc(home, 0.25 * harborRadiusM);
                return Math.hypot(goal.x(), goal.y()) < 0.8 * harborRadiusM ? goal : home;
            };
            wanderer(Kind.VESSEL, nearHome, random.nextDouble(1.5, 5), random.nextDouble(1, 6), 0);
        });
    }

    /** The lanes run side by side, in from the sea. */
    private void inHarborLane() {
        double x = (random.nextInt(HARBOR_LANES) - (HARBOR_LANES - 1) / 2.0) * 0.22 * harborRadiusM;
        double halfLength = Math.sqrt(0.78 * 0.78 * harborRadiusM * harborRadiusM - x * x);
        double starboardM = random.nextDouble(0.01, 0.08) * harborRadiusM;
        var lane = eitherWay(new Point(x, -halfLength), new Point(x, halfLength), starboardM);
        vessel(lane, random.nextDouble(), random.nextDouble(3, 5));
    }

    private void seaAnchorages() {
        int anchorages = Math.ceilDiv(traffic.anchored(), SEA_ANCHORAGE_VESSELS);
        for (int anchorage = 0; anchorage < anchorages; anchorage++) {
            var centre = new Point(seaX((anchorage + 0.5) / anchorages), (Coast.NEAR_SIDE_Y + FAIRWAY_Y) / 2);
            anchorage(centre, (traffic.anchored() + anchorage) / anchorages, SEA_BERTH_M);
        }
    }

    /** Berths follow a sunflower's spiral, which packs a disc evenly. */
    private void anchorage(Point centre, int vessels, double berthM) {
        double tide = random.nextDouble(2 * Math.PI);
        for (int berth = 0; berth < vessels; berth++) {
            Point offset = polar(0.6 * berthM * Math.sqrt(berth + 0.5), berth, 2.618_033_988_75);
            anchor(new Point(centre.x() + offset.x(), centre.y() + offset.y()), tide + random.nextGaussian() * 0.5);
        }
    }

    private void anchor(Point berth, double swingAngle) {
        fleet.add(new Craft(Kind.VESSEL, new Route.AtAnchor(berth, swingAngle), berth, 0, 0, 0));
    }

    static double seaLaneY(int lane) {
        return FAIRWAY_Y + (lane + 0.5) / SEA_LANES * (Coast.FAR_SIDE_Y - FAIRWAY_Y);
    }

    /** A lane along the strait. Inshore lanes end short of the harbor mouth. */
    private Route.Shuttle seaLane() {
        double y = seaLaneY(random.nextInt(SEA_LANES));
        double starboardM = random.nextDouble(60, 1_200);
        double end = (random.nextBoolean() ? 1 : -1) * traffic.lengthM() / 2;
        boolean meetsHarbor = harborRadiusM > 0 && Math.abs(y) - starboardM < harborRadiusM;
        double otherEnd = meetsHarbor ? Math.copySign(harborRadiusM + 200, end) : -end;
        return eitherWay(new Point(end, y), new Point(otherEnd, y), starboardM);
    }

    private void convoy(int vessels) {
        double y = random.nextDouble(harborRadiusM + 500, Coast.FAR_SIDE_Y - 500);
        double end = (random.nextBoolean() ? 1 : -1) * traffic.lengthM() / 2;
        double lead = random.nextDouble(0.1, 1);
        double speed = random.nextDouble(5, 9);
        for (int place = 0; place < vessels; place++) {
            var route = new Route.Shuttle(new Point(-end, y), new Point(end, y), 100);
            vessel(route, lead - place * CONVOY_GAP_M / traffic.lengthM(), speed);
        }
    }

    private void ferry() {
        double x = seaX(random.nextDouble());
        var route = eitherWay(new Point(x, FAIRWAY_Y + 300), new Point(x, Coast.FAR_SIDE_Y - 300), 50);
        vessel(route, random.nextDouble(), random.nextDouble(7, 14));
    }

    private void aircraft() {
        if (random.nextInt(4) == 0) {
            roamAtSea(Kind.AIRCRAFT, random.nextDouble(30, 70), random.nextDouble(3, 8), random.nextDouble(150, 900));
            return;
        }
        double end = traffic.lengthM() / 2;
        airliner(eitherWay(new Point(-end, seaY()), new Point(end, seaY()), 1_000));
    }

    private void airliner(Route.Shuttle airway) {
        double speed = random.nextDouble(80, 300);
        double altM = 300.0 * random.nextInt(3, 36);
        fleet.add(new Craft(Kind.AIRCRAFT, airway, airway.at(random.nextDouble()), speed, 3, altM));
    }

    private void drone() {
        var post = new Point(random.nextDouble(-0.5, 0.5) * traffic.lengthM(), seaY());
        boolean harborOnly = traffic.harbor() > traffic.objects() * 0.9;
        Point home = harborOnly ? inDisc(new Point(0, 0), harborRadiusM) : post;
        double speed = random.nextDouble(10, 25);
        wanderer(Kind.DRONE, () -> inDisc(home, 1_500), speed, random.nextDouble(5, 12), random.nextDouble(60, 120));
    }

    private void roamAtSea(Kind kind, double speedMps, double turnDegPerS, double altM) {
        double rangeM = 120 * speedMps;
        Point home;
        do {
            home = new Point(random.nextDouble(-0.5, 0.5) * traffic.lengthM(), seaY());
        } while (kind == Kind.VESSEL && Math.hypot(home.x(), home.y()) < harborRadiusM * 1.2);
        Point centre = home;
        Supplier<Point> waypoints = () -> {
            Point goal = inDisc(centre, rangeM);
            return new Point(goal.x(), Math.clamp(goal.y(), FAIRWAY_Y, Coast.FAR_SIDE_Y));
        };
        wanderer(kind, waypoints, speedMps, turnDegPerS, altM);
    }

    /** Puts an object on a corner of a random cell, along one of its edges, or across it from corner to corner. */
    private void onEdge() {
        double x = random.nextDouble(-0.4, 0.4) * traffic.lengthM();
        double y = random.nextDouble(FAIRWAY_Y, Coast.FAR_SIDE_Y - 2_500);
        long leaf = Cells.leafAt(plane.latE7(x, y), plane.lonE7(x, y));
        var cell = new S2Cell(new S2CellId(Cells.parent(leaf, traffic.edgeLevel())));
        int first = random.nextInt(4);
        Point corner = corner(cell, first);
        Point next = corner(cell, first + 1);
        double choice = random.nextDouble();
        if (choice < 0.2 && takenCorners.add(corner)) {
            anchor(corner, random.nextDouble(2 * Math.PI));
        } else if (choice < 0.3) {
            anchor(new Route.Shuttle(corner, next, 0).at(random.nextDouble(0.1, 0.9)), random.nextDouble(2 * Math.PI));
        } else if (choice < 0.96) {
            var route = new Route.Shuttle(corner, choice < 0.65 ? next : corner(cell, first + 2), 0);
            vessel(route, random.nextDouble(), random.nextDouble(2, 12));
        } else {
            var edge = new Route.Shuttle(corner, choice < 0.98 ? next : corner(cell, first + 2), 0);
            airliner(new Route.Shuttle(edge.at(-1), edge.at(2), 0));
        }
    }

    private Point corner(S2Cell cell, int vertex) {
        var at = new S2LatLng(cell.getVertex(vertex % 4));
        return plane.point(at.lat().e7(), at.lng().e7());
    }

    private void vessel(Route.Shuttle route, double share, double speedMps) {
        fleet.add(new Craft(Kind.VESSEL, route, route.at(share), speedMps, random.nextDouble(2, 5), 0));
    }

    private void wanderer(Kind kind, Supplier<Point> waypoints, double speedMps, double turnDegPerS, double altM) {
        var route = new Route.Wander(waypoints, random.nextDouble());
        fleet.add(new Craft(kind, route, waypoints.get(), speedMps, turnDegPerS, altM));
    }

    private Route.Shuttle eitherWay(Point one, Point other, double starboardM) {
        return random.nextBoolean()
                ? new Route.Shuttle(one, other, starboardM)
                : new Route.Shuttle(other, one, starboardM);
    }

    /** Spreads 0..1 along the coast, skipping the harbor mouth. */
    private double seaX(double share) {
        double gap = harborRadiusM == 0 ? 0 : harborRadiusM + 1_000;
        return Math.copySign(gap, share - 0.5) + (share - 0.5) * (traffic.lengthM() - 2 * gap);
    }

    private double seaY() {
        return random.nextDouble(FAIRWAY_Y, Coast.FAR_SIDE_Y);
    }

    private Point inDisc(Point centre, double radiusM) {
        Point offset = polar(radiusM * Math.sqrt(random.nextDouble()), random.nextDouble(), 1);
        return new Point(centre.x() + offset.x(), centre.y() + offset.y());
    }

    private static Point polar(double radius, double steps, double stepsPerTurn) {
        double angle = 2 * Math.PI * steps / stepsPerTurn;
        return new Point(radius * Math.cos(angle), radius * Math.sin(angle));
    }

    private static void repeat(int times, Runnable action) {
        for (int done = 0; done < times; done++) {
            action.run();
        }
    }
}
