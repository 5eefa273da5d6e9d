package harborwatch.cli;

import harborwatch.cli.access.AccessCommands;
import harborwatch.cli.backup.BackupCommand;
import harborwatch.cli.backup.RestoreCommand;
import harborwatch.cli.cluster.ClusterCommands;
import harborwatch.cli.feed.FeedCommands;
import harborwatch.cli.quality.QualityCommand;
import harborwatch.cli.quality.ScoreCommand;
import harborwatch.cli.quality.SkiesCommand;
import harborwatch.cli.quality.WorldsCommand;
import harborwatch.cli.trial.TrialCommands;
import harborwatch.history.archive.ArchiveException;
import harborwatch.model.FormatException;
import harborwatch.node.Release;
import harborwatch.services.ApiException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code harbor-watch} command. */
@Command(
        name = "harbor-watch",
        description = "One deduplicated live picture of every vessel, aircraft and drone on a coast.",
        footer = {"", "Start with: harbor-watch demo"},
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        usageHelpAutoWidth = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        // Some libraries log their routine to java.util.logging.
        Logger.getLogger("").setLevel(Level.WARNING);
        System.exit(commandLine(args).execute(args));
    }

    /** Reading every command's options would take a node a tenth of its start, so only one that the arguments name is read. */
    public static CommandLine commandLine(String... args) {
        var commandLine = new CommandLine(new Main());
        List<Class<?>> all = Stream.of(
                        ClusterCommands.all(),
                        FeedCommands.all(),
                        AccessCommands.all(),
                        TrialCommands.all(),
                        List.of(
                                BackupCommand.class,
                                RestoreCommand.class,
                                QualityCommand.class,
                                WorldsCommand.class,
                                SkiesCommand.class,
                                ScoreCommand.class))
                .<Class<?>>flatMap(List::stream)
                .toList();
        List<Class<?>> named = all.stream()
                .filter(command -> args.length > 0
                        && command.getAnnotation(Command.class).name().equals(args[0]))
                .toList();
        (named.isEmpty() ? all : named).forEach(commandLine::addSubcommand);
        return commandLine.setCaseInsensitiveEnumValuesAllowed(true).setExecutionExceptionHandler(Main::report);
    }

    private static int report(Exception failure, CommandLine command, ParseResult parsed) throws Exception {
        String message = explain(failure);
        if (message == null) {
            throw failure;
        }
        command.getErr().println("harbor-watch: " + message);
        return 1;
    }

    /** Null for a failure that is our own bug, whose stack trace is worth showing. */
    private static @Nullable String explain(Throwable failure) {
        return switch (failure) {
            case NoSuchFileException e -> e.getFile() + " does not exist";
            case AccessDeniedException e -> "no permission for " + e.getFile();
            case FileAlreadyExistsException e -> e.getFile() + " exists already";
            case UncheckedIOException e -> explain(Objects.requireNonNull(e.getCause()));
            case UserError _, FormatException _, ArchiveException _, ApiException _, IOException _ ->
                Objects.requireNonNullElse(failure.getMessage(), failure.toString());
            default -> null;
        };
    }

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"Harbor Watch " + Release.VERSION};
        }
    }
}
