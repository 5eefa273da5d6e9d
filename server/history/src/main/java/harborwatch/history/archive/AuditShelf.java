package harborwatch.history.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import harborwatch.history.gaps.Period;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The audit log's part of an archive: for each day by UTC, objects with a line for each audit event. Thread-safe. Its methods block,
 * and throw {@link ArchiveException} unless the store is the cluster's own archive.
 */
public final class AuditShelf {
    private static final String FOLDER = "audit/";
    private static final String SUFFIX = ".jsonl";
    /** Before 0.13.0, names were random. */
    private static final Pattern BY_SPAN_AND_HASH =
            Pattern.compile(".*/(\\d{1,18})-(\\d{1,18})-\\p{XDigit}{32}\\.jsonl");

    private static final Pattern OF_A_DAY = Pattern.compile(FOLDER + "\\d{4}-\\d\\d-\\d\\d/.*");

    private final Archive archive;
    private final String cluster;
    private final ArchiveSettings settings;

    public AuditShelf(Archive archive, String cluster, ArchiveSettings settings) {
        this.archive = archive;
        this.cluster = cluster;
        this.settings = settings;
    }

    public static long dayOf(long time) {
        return Day.of(time);
    }

    /** Their span lies in one day. False if it had just these already. */
    public boolean add(Period span, List<String> lines) {
        byte[] content = (String.join("\n", lines) + "\n").getBytes(UTF_8);
        String name = folderOf(Day.of(span.from())) + span.from() + "-" + span.to() + "-" + fileOf(content);
        checkThatItIsBegun();
        boolean isNew = archive.store.create(name, content);
        // The share may have gone meanwhile.
        checkThatItIsBegun();
        return isNew;
    }

    /** The names of a day's. */
    public List<String> objectsOf(long day) {
        // A folder also lists the files that are being written, or were at a kill.
        return archive.store.list(folderOf(day)).stream()
                .filter(name -> name.endsWith(SUFFIX))
                .toList();
    }

    /**
     * Gives the lines of the objects that may touch a span, and returns each day of that as often as it has objects. An object counts
     * as damaged if the reader fails on it.
     *
     * @param to the reader may lower it once it has enough
     */
    public Multiset<Long> read(long from, LongSupplier to, Consumer<String> reader) {
        var _ = manifests();
        Multiset<Long> days = HashMultiset.create();
        for (long day = Day.of(from); day <= Day.of(to.getAsLong()); day++) {
            List<String> names = objectsOf(day);
            days.add(day, names.size());
            Archive.each(
                            names.stream().sorted().filter(name -> mayTouch(name, new Period(from, to.getAsLong()))),
                            name -> Map.entry(name, archive.store.read(name)))
                    .forEachOrdered(object -> read(object.getKey(), object.getValue(), reader));
        }
        return days;
    }

    /**
     * Deletes the days that are past the retention of trails, unless they are held or a shard still has trails of them. A day goes
     * only once as many later days have audit events as are kept, so a wrong clock deletes nothing.
     *
     * @param beforeDeleting gets the end of the last day that goes
     */
    public void expire(long nowMs, List<Extent> holds, LongConsumer beforeDeleting) {
        List<Manifest> manifests = manifests();
        if (!manifests.stream()
                .allMatch(each -> each.terms().areThoseOf(settings)
                        && each.clock().keptMs() >= each.terms().inForceAtKeptMs())) {
            return;
        }
        long keptFrom = manifests.stream()
                .map(each -> each.of(Series.TRAILS))
                .mapToLong(trails -> Math.max(trails.earliest(), trails.expiredBefore()))
                .reduce(nowMs - settings.trails().toMillis(), Math::min);
        Map<Long, List<String>> byDay = archive.store.list(FOLDER).stream()
                .filter(OF_A_DAY.asMatchPredicate())
                .collect(Collectors.groupingBy(
                        name -> LocalDate.parse(name.split("/", -1)[1]).toEpochDay()));
        List<Period> over = byDay.keySet().stream()
                .sorted()
                .limit(Math.max(0, byDay.size() - 1 - settings.trails().toDays()))
                .map(day -> new Period(day * Day.LENGTH_MS, (day + 1) * Day.LENGTH_MS - 1))
                .filter(day -> day.to() < keptFrom
                        && holds.stream().noneMatch(hold -> hold.period().overlaps(day)))
                .toList();
        if (!over.isEmpty()) {
            beforeDeleting.accept(over.getLast().to());
            over.forEach(
                    day -> byDay.getOrDefault(Day.of(day.from()), List.of()).forEach(archive.store::delete));
        }
    }

    private static boolean mayTouch(String name, Period span) {
        Matcher parts = BY_SPAN_AND_HASH.matcher(name);
        return !parts.matches()
                || span.overlaps(new Period(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))));
    }

    private static void read(String name, byte[] content, Consumer<String> reader) {
        if (BY_SPAN_AND_HASH.matcher(name).matches() && !name.endsWith(fileOf(content))) {
            throw ArchiveException.damaged(name);
        }
        try {
            new String(content, UTF_8).lines().forEach(reader);
        } catch (RuntimeException _) {
            throw ArchiveException.damaged(name);
        }
    }

    /** Until it has a manifest, it cannot be told from an empty mount point. */
    private void checkThatItIsBegun() {
        if (manifests().getFirst().version() == 0) {
            throw ArchiveException.unusable("nothing has been archived there yet");
        }
    }

    private List<Manifest> manifests() {
        return archive.read(cluster, 1, now -> now);
    }

    private static String folderOf(long day) {
        return FOLDER + LocalDate.ofEpochDay(day) + "/";
    }

    private static String fileOf(byte[] content) {
        return Hashing.murmur3_128().hashBytes(content) + SUFFIX;
    }
}
