package harborwatch.storage.disk;

import harborwatch.raft.Entry;
import harborwatch.storage.driver.Pieces;
import harborwatch.stream.log.LogReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads as much as it can of a folder that was {@link SetAside}, and changes nothing in it. */
public final class KeptFiles {
    /** Hears of a log's sound entries in order, committed or not. */
    public interface LogVisitor {
        /** An unbroken run begins here. */
        void onStart(long index);

        void onEntry(LogReader.Entry entry);
    }

    private final List<Path> paths;
    private final Consumer<String> problems;

    /** {@code problems} hears of each thing that could not be read. */
    public KeptFiles(Path folder, Consumer<String> problems) throws IOException {
        this.problems = problems;
        try (Stream<Path> all = Files.walk(folder)) {
            paths = all.sorted().toList();
        }
    }

    private List<Path> named(String name) {
        return paths.stream()
                .filter(path -> String.valueOf(path.getFileName()).matches("(" + name + ")(\\.\\d+)?"))
                .toList();
    }

    public boolean isEmpty() {
        return named("checkpoint|store").isEmpty()
                && paths.stream().allMatch(path -> Segment.keptAt(path).isEmpty());
    }

    /** In the order of their entries. */
    public List<Checkpoint> checkpoints() {
        List<Checkpoint> sound = new ArrayList<>();
        for (Path file : named("checkpoint")) {
            try {
                sound.add(Checkpoint.decode(DurableFiles.read(file)));
            } catch (IOException e) {
                problems.accept(file + ": " + e.getMessage());
            }
        }
        sound.sort(Comparator.comparingLong(checkpoint -> checkpoint.end().index()));
        return sound;
    }

    /** Each key and value in the series of each store. */
    public void readSeries(BiConsumer<byte[], byte[]> visitor) {
        for (Path store : named("store")) {
            long writes = 0;
            try {
                Path checkpoint =
                        store.resolveSibling(store.getFileName().toString().replace("store", "checkpoint"));
                writes = Checkpoint.decode(DurableFiles.read(checkpoint)).storeWrites();
            } catch (IOException e) {
                // Nothing then says how much the store should hold.
            }
            try {
                RocksStore.readSeries(store, writes, visitor);
            } catch (IOException e) {
                problems.accept(store + ": " + e.getMessage());
            }
        }
    }

    public void readLog(LogVisitor visitor) throws IOException {
        var pieces = new Pieces();
        List<Segment> segments = new ArrayList<>();
        for (Path path : paths) {
            Segment.keptAt(path).ifPresent(segments::add);
        }
        segments.sort(Comparator.comparingLong(segment -> segment.start));
        NavigableMap<Long, Long> termFrom = new TreeMap<>();
        long next = 0;
        for (Segment segment : segments) {
            segment.scan();
            if (segment.isCutShort()) {
                problems.accept(segment.file() + ": it is damaged from entry " + segment.nextIndex());
            }
            if (segment.nextIndex() == segment.start) {
                continue;
            }
            if (!termFrom.isEmpty() && segment.start > next) {
                problems.accept("entries " + next + " to " + (segment.start - 1) + " are missing");
            }
            if (termFrom.isEmpty() || segment.start > next) {
                visitor.onStart(segment.start);
            }
            for (Entry entry : segment.read(segment.start, Long.MAX_VALUE, Long.MAX_VALUE)) {
                Map.Entry<Long, Long> term = termFrom.floorEntry(entry.index());
                boolean sameTerm = term != null && term.getValue() == entry.term();
                if (entry.index() >= next) {
                    if (!sameTerm) {
                        termFrom.put(entry.index(), entry.term());
                    }
                    next = entry.index() + 1;
                    LogReader.Entry whole = entry instanceof Entry.Data piece ? pieces.add(piece) : null;
                    if (whole != null) {
                        visitor.onEntry(whole);
                    }
                } else if (!sameTerm) {
                    problems.accept(segment.file() + ": it differs from another file from entry " + entry.index()
                            + "; move that one away to read this");
                    break;
                }
            }
        }
    }
}
