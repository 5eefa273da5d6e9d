package harborwatch.benchmarks.tracker;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationCodec;
import harborwatch.model.Observations;
import harborwatch.simulator.scenario.Scenarios;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Times several builds' trackers through {@link TrackerSpeed}'s storm. They take each step in turn on one thread, so whatever else the
 * machine does falls on all alike. Trust the ratios more than the times.
 */
@Command(
        name = "tracker.SideBySide",
        mixinStandardHelpOptions = true,
        description = "Builds that print one digest have published the same. Name one build twice to see the noise.")
public final class SideBySide implements Callable<Integer> {
    private static final int REHEARSED_STEPS = 300;

    @Parameters(arity = "2..*", description = "Folders of jars: a release's lib, or one in a checkout's target/builds.")
    private List<Path> builds = new ArrayList<>();

    @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(names = "--objects", description = "Default: ${DEFAULT-VALUE}.")
    private int objects = Scenarios.TESSALY_OBJECTS;

    /** It is loaded anew over each build's jars, so only the JDK's types pass in and out. Its text is its digest. */
    public static final class Player implements ToLongFunction<byte[]> {
        private final TrackerSpeed speed = new TrackerSpeed(TrackerSpeed.USUAL_TRACKERS);

        /** Returns the nanoseconds that the trackers took for a step. */
        @Override
        public long applyAsLong(byte[] step) {
            return speed.play(ObservationCodec.read(new ByteReader(step)));
        }

        @Override
        public String toString() {
            return speed.digest();
        }
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SideBySide()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, ReflectiveOperationException {
        List<Observations> steps = TrackerSpeed.record(seed, objects, 100);
        var players = new ArrayList<ToLongFunction<byte[]>>();
        for (Path build : builds) {
            Class<?> type = loaderOf(build).loadClass(Player.class.getName());
            // For the compiler.
            play(List.of(playerOf(type)), steps.subList(0, REHEARSED_STEPS));
            players.add(playerOf(type));
        }
        int first = 0;
        for (TrackerSpeed.Phase phase : TrackerSpeed.PHASES) {
            List<Observations> part = steps.subList(first, first + phase.steps());
            long reports = part.stream().mapToLong(Observations::size).sum();
            long[] nanos = play(players, part);
            System.out.printf("%-8s", phase.name());
            for (long its : nanos) {
                System.out.printf(
                        Locale.ROOT,
                        " %8.2f us %.3f",
                        1e-3 * (double) its / (double) reports,
                        (double) its / (double) nanos[0]);
            }
            System.out.println();
            first += phase.steps();
        }
        System.out.println("digests  " + players);
        return 0;
    }

    /** Each goes first in turn. */
    private static long[] play(List<ToLongFunction<byte[]>> players, List<Observations> steps) {
        long[] nanos = new long[players.size()];
        for (int step = 0; step < steps.size(); step++) {
            Observations rows = steps.get(step);
            byte[] bytes = ByteWriter.bytesOf(out -> ObservationCodec.write(out, rows));
            for (int turn = 0; turn < players.size(); turn++) {
                int player = (step + turn) % players.size();
                nanos[player] += players.get(player).applyAsLong(bytes);
            }
        }
        return nanos;
    }

    private static ClassLoader loaderOf(Path build) throws IOException {
        var urls = new ArrayList<URL>();
        try (DirectoryStream<Path> jars = Files.newDirectoryStream(build, "*.jar")) {
            for (Path jar : jars) {
                urls.add(jar.toUri().toURL());
            }
        }
        if (urls.isEmpty()) {
            throw new IOException(build + " has no jars");
        }
        urls.add(SideBySide.class.getProtectionDomain().getCodeSource().getLocation());
        return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }

    @SuppressWarnings("unchecked") // It is a Player.
    private static ToLongFunction<byte[]> playerOf(Class<?> type) throws ReflectiveOperationException {
        return (ToLongFunction<byte[]>) type.getConstructor().newInstance();
    }
}
