package harborwatch.cli.access;

import java.util.List;

/** The commands that say who may do what. */
public final class AccessCommands {
    private AccessCommands() {}

    public static List<Class<?>> all() {
        return List.of(TokenCommand.class);
    }
}
