package harborwatch.checker.live;

import harborwatch.model.Bbox;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.world.Coast;
import harborwatch.simulator.world.Plane;
import java.util.List;
import java.util.stream.IntStream;

/** What watch officers look at: about 2,000 tracks each, and one in ten a whole coast. */
public final class Officers {
    private static final double HALF_SIDE_M = 5_000;
    private static final double GOLDEN = 0.618_033_988_75;

    private Officers() {}

    public static List<Bbox> boxes(List<Scenario> coasts, int officers) {
        return IntStream.range(0, officers)
                .mapToObj(officer -> box(coasts.get(officer / 10 % coasts.size()), officer))
                .toList();
    }

    public static boolean watchesWholeCoast(int officer) {
        return officer % 10 == 9;
    }

    private static Bbox box(Scenario coast, int officer) {
        double lengthM = coast.traffic().lengthM();
        boolean wholeCoast = watchesWholeCoast(officer);
        double x = wholeCoast ? 0 : (officer * GOLDEN % 1 - 0.5) * lengthM;
        Plane plane = Simulation.planeOf(coast);
        double middleY = (Coast.NEAR_SIDE_Y + Coast.FAR_SIDE_Y) / 2;
        return plane.boxAround(x, middleY, wholeCoast ? lengthM / 2 : HALF_SIDE_M);
    }
}
