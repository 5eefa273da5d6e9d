package harborwatch.checker.fault;

import harborwatch.checker.live.LiveCluster.Audience;
import harborwatch.simulator.scenario.Scenario;
import java.util.List;

/**
 * The size of a fault case.
 *
 * @param readBack about how many stored observations to compare with those sent
 * @param warmUpS seconds of load before the first fault
 * @param holdS how long a fault lasts, and how long the load goes on after the last recovery
 * @param randomS how long the random case goes on
 * @param floodRate observations a second that the overload case adds
 */
public record Plan(
        List<Scenario> coasts,
        Audience audience,
        boolean scored,
        long readBack,
        int warmUpS,
        int holdS,
        int randomS,
        double floodRate,
        int basePort) {}
