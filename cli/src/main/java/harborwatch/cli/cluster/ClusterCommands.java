package harborwatch.cli.cluster;

import java.util.List;

/** The commands that run and manage nodes. */
public final class ClusterCommands {
    private ClusterCommands() {}

    public static List<Class<?>> all() {
        return List.of(
                DemoCommand.class,
                ClusterCommand.class,
                NodeCommand.class,
                PrecompileCommand.class,
                InitCommand.class,
                AddCommand.class,
                StatusCommand.class,
                DrainCommand.class,
                RemoveCommand.class,
                VouchCommand.class,
                FinalizeCommand.class,
                BalancerCommand.class,
                SensorCommand.class,
                MoveCellCommand.class);
    }
}
