package harborwatch.simulator.world;

import harborwatch.model.Kind;
import harborwatch.simulator.world.Plane.Point;
import java.util.function.IntConsumer;

/** Keeps vessels apart: each gives way to every neighbour that it would soon pass too close. */
final class Lookout implements IntConsumer {
    private static final double CLEARANCE_M = 52;
    private static final double HULL_GAP_M = 30;
    private static final double HORIZON_S = 20;

    private final Craft[] fleet;
    private final Grid grid;
    private Craft own;
    private double swerveX;
    private double swerveY;

    Lookout(Craft[] fleet, Grid grid) {
        this.fleet = fleet;
        this.grid = grid;
        own = fleet[0];
    }

    void steer(Craft craft) {
        own = craft;
        swerveX = 0;
        swerveY = 0;
        if (craft.kind() == Kind.VESSEL && !craft.isAtAnchor()) {
            grid.forEachNear(craft.x, craft.y, CLEARANCE_M + craft.lengthM + HORIZON_S * craft.cruiseMps, this);
        }
        Point wanted = craft.route.wantedVelocity(craft);
        double urgency = Math.min(1, Math.sqrt(swerveX * swerveX + swerveY * swerveY));
        craft.steerFor(
                wanted.x() + urgency * (craft.vx - wanted.x()) * 0.8 + swerveX,
                wanted.y() + urgency * (craft.vy - wanted.y()) * 0.8 + swerveY);
    }

    @Override
    public void accept(int slot) {
        Craft other = fleet[slot];
        if (other.id == own.id || other.kind() != Kind.VESSEL) {
            return;
        }
        double dx = own.x - other.x;
        double dy = own.y - other.y;
        double dvx = own.vx - other.vx;
        double dvy = own.vy - other.vy;
        double closestInS = Math.clamp(-(dx * dvx + dy * dvy) / (dvx * dvx + dvy * dvy + 1e-6), 0, HORIZON_S);
        double missX = dx + dvx * closestInS;
        double missY = dy + dvy * closestInS;
        double missSquared = missX * missX + missY * missY;
        double clearanceM = Math.max(CLEARANCE_M, (own.lengthM + other.lengthM) / 2 + HULL_GAP_M);
        if (missSquared < clearanceM * clearanceM) {
            double miss = Math.sqrt(missSquared) + 1e-6;
            double speed = 2 * (clearanceM - miss) / (closestInS + 4);
            swerveX += speed * missX / miss;
            swerveY += speed * missY / miss;
        }
    }
}
