package harborwatch.simulator.world;

import harborwatch.simulator.world.Plane.Point;
import java.util.function.Supplier;

/** Where an object wants to go, other traffic aside. */
sealed interface Route {
    /** The velocity that the object would like now. Called once a second. */
    Point wantedVelocity(Craft craft);

    /** Swings slowly round an anchor. */
    final class AtAnchor implements Route {
        private static final double SWING_M = 6;
        private static final double SWING_RAD_PER_S = 0.01;

        private final Point anchor;
        private double angle;

        AtAnchor(Point anchor, double angle) {
            this.anchor = anchor;
            this.angle = angle;
        }

        @Override
        public Point wantedVelocity(Craft craft) {
            angle += SWING_RAD_PER_S;
            return new Point(
                    0.05 * (anchor.x() + SWING_M * Math.cos(angle) - craft.x),
                    0.05 * (anchor.y() + SWING_M * Math.sin(angle) - craft.y));
        }
    }

    /** Goes to and fro between two ends, keeping to starboard of the line between them. */
    final class Shuttle implements Route {
        private static final double REJOIN_S = 25;

        private final double starboardM;
        private Point from;
        private Point to;

        Shuttle(Point from, Point to, double starboardM) {
            this.from = from;
            this.to = to;
            this.starboardM = starboardM;
        }

        /** The place that lies a share of the way along this leg. */
        Point at(double share) {
            double dx = to.x() - from.x();
            double dy = to.y() - from.y();
            double aside = starboardM / Math.sqrt(dx * dx + dy * dy);
            return new Point(from.x() + share * dx + aside * dy, from.y() + share * dy - aside * dx);
        }

        @Override
        public Point wantedVelocity(Craft craft) {
            double dx = to.x() - from.x();
            double dy = to.y() - from.y();
            double lengthSquared = dx * dx + dy * dy;
            double share = ((craft.x - from.x()) * dx + (craft.y - from.y()) * dy) / lengthSquared;
            if (share >= 1) {
                Point reached = to;
                to = from;
                from = reached;
                return wantedVelocity(craft);
            }
            return craft.cruiseTowards(at(share + craft.cruiseMps * REJOIN_S / Math.sqrt(lengthSquared)));
        }
    }

    /** Heads for one random waypoint after another. */
    final class Wander implements Route {
        private static final int LONGEST_LEG_S = 150;

        private final Supplier<Point> waypoints;
        private Point goal;
        private int secondsOnLeg;

        Wander(Supplier<Point> waypoints, double shareOfFirstLegDone) {
            this.waypoints = waypoints;
            goal = waypoints.get();
            secondsOnLeg = (int) (shareOfFirstLegDone * LONGEST_LEG_S);
        }

        @Override
        public Point wantedVelocity(Craft craft) {
            double dx = goal.x() - craft.x;
            double dy = goal.y() - craft.y;
            double arrivedM = 10 * craft.cruiseMps;
            if (++secondsOnLeg > LONGEST_LEG_S || dx * dx + dy * dy < arrivedM * arrivedM) {
                goal = waypoints.get();
                secondsOnLeg = 0;
            }
            return craft.cruiseTowards(goal);
        }
    }
}
