package harborwatch.cli.trial;

import java.util.List;

/** The commands that put a cluster to the test. */
public final class TrialCommands {
    private TrialCommands() {}

    public static List<Class<?>> all() {
        return List.of(SimulateCommand.class, CheckCommand.class, FloodCommand.class, FaultsCommand.class);
    }
}
