package harborwatch.simulator.sensor;

import harborwatch.simulator.scenario.Scenario;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A simulated sensor's name tells which coast it is on. */
public final class SensorNames {
    private static final Pattern COAST = Pattern.compile("(?:^|-)coast([0-9]{1,4})-");

    private SensorNames() {}

    public static int coastOf(String sensor) {
        Matcher matcher = COAST.matcher(sensor);
        return matcher.find() ? Integer.parseInt(matcher.group(1)) : 0;
    }

    public static String of(Scenario scenario, String name) {
        return scenario.sensors().prefix() + (scenario.coast() == 0 ? "" : "coast" + scenario.coast() + "-") + name;
    }
}
