package harborwatch.history.archive;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import harborwatch.history.gaps.Period;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the next version of a shard's {@link Manifest}. Whatever fails, and however many workers try at once:
 *
 * <ul>
 *   <li>A manifest refers only to objects that were stored before it: those of the one before, and its own.
 *   <li>An object's name has the version that it was made for. So if a manifest of that version or a later one does not
 *       refer to it, none ever will again.
 *   <li>An object is deleted only once two manifests in a row have not referred to it, so the last but one is whole too.
 * </ul>
 */
final class Revision {
    private static final Pattern VERSION_IN_NAME = Pattern.compile("/(\\d{1,18})[^/]*$");

    final Archive archive;
    final Manifest.Clock clock;

    private final Manifest base;
    private final Inventory inventory;
    private final List<Catalog> catalogs;

    Revision(Archive archive, Manifest base, Inventory inventory) {
        this.archive = archive;
        this.base = base;
        this.inventory = inventory;
        clock = base.clock().at(inventory);
        catalogs = new ArrayList<>(base.catalogs());
        Manifest.Clock before = base.clock();
        long leapMs = clock.logTime() - before.logTime() - (clock.runningMs() - before.runningMs());
        catalogs.replaceAll(catalog -> catalog.afterLeap(before.logTime(), leapMs));
        forgotten()
                .ifPresent(lost -> List.of(Series.OBSERVATIONS, Series.TRAILS)
                        .forEach(series -> change(
                                series,
                                catalog -> catalog.withGaps(Stream.concat(
                                        catalog.gaps().stream(),
                                        Stream.of(new Period(Math.min(lost.from(), catalog.through()), lost.to())))))));
    }

    /** The time around the last manifest, if the shard knows nothing of that: it was wiped, or came back with old disks. */
    private Optional<Period> forgotten() {
        Manifest.Clock before = base.clock();
        long begunAt = clock.logTime() - clock.runningMs();
        return clock.runningMs() < before.runningMs()
                        && begunAt > before.logTime()
                        && stallAt(before.logTime()).isEmpty()
                ? Optional.of(new Period(before.logTime(), begunAt - 1))
                : stallAt(before.logTime());
    }

    private Optional<Period> stallAt(long time) {
        return inventory.origin().gaps().stalls().stream()
                .filter(stall -> stall.contains(time))
                .findAny();
    }

    boolean hasSteppedBack() {
        return clock.stepsBack() > base.clock().stepsBack();
    }

    Catalog of(Series series) {
        return catalogs.get(series.ordinal());
    }

    void change(Series series, UnaryOperator<Catalog> change) {
        catalogs.set(series.ordinal(), change.apply(of(series)));
    }

    Piece upload(Series series, long day, PackWriter pack) {
        return pack.upload(archive.store, prefix(series, day));
    }

    /** Gives a day other packs than it had, if it had any. */
    void list(Series series, long number, @Nullable Day old, List<PackEntry> packs) {
        List<PackEntry> sorted = packs.stream()
                .sorted(Comparator.comparingLong(pack -> pack.span().from()))
                .toList();
        Day fresh = packs.isEmpty()
                ? null
                : new Day(
                        number,
                        new PackWriter()
                                .upload(
                                        archive.store,
                                        prefix(series, number),
                                        out -> out.putList(sorted, PackEntry::write)),
                        packs.stream()
                                .map(PackEntry::span)
                                .reduce(Period::spanning)
                                .orElseThrow(),
                        packs.stream().mapToLong(PackEntry::bytes).sum(),
                        packs.stream().mapToLong(PackEntry::writtenAt).max().orElseThrow(),
                        null);
        change(series, catalog -> catalog.replacing(old, fresh));
    }

    /** Past the cache, which is for readers. */
    Stream<ByteBuffer> contentsOf(Stream<Piece> pieces) {
        return Archive.each(pieces, piece -> ByteBuffer.wrap(piece.readFrom(archive.store)));
    }

    /** Empty if another worker came first. */
    Optional<Manifest> commit(String cluster, int shards, Manifest.Terms terms) {
        var next = new Manifest(
                base.shard(),
                base.version() + 1,
                cluster,
                archive.founding.get(),
                shards,
                clock,
                terms,
                List.copyOf(catalogs),
                inventory.origin());
        String name = Manifest.name(next.shard(), next.version());
        // A worker that has slept can take a name that has been used and deleted since.
        if (!archive.store.create(name, next.encode())
                || archive.manifest(next.shard()).version() != next.version()) {
            return Optional.empty();
        }
        return Optional.of(next);
    }

    /** Deletes what a manifest had, and the next had not. There must be a later one than both. */
    static void deleteReplaced(Archive archive, Manifest old, Manifest next) {
        Set<Day> oldDays = daysOf(old);
        Set<Day> nextDays = daysOf(next);
        archive.store.delete(Manifest.name(old.shard(), old.version()));
        delete(
                archive,
                Sets.difference(
                        objectsOf(archive, Sets.difference(oldDays, nextDays)),
                        objectsOf(archive, Sets.difference(nextDays, oldDays)))
                        .stream());
    }

    /** Deletes all that two manifests in a row have left behind, including what killed workers never committed. */
    static void sweep(Archive archive, Manifest before, Manifest newest) {
        int shard = newest.shard();
        var kept = new HashSet<>(objectsOf(archive, Sets.union(daysOf(before), daysOf(newest))));
        kept.addAll(List.of(Manifest.name(shard, before.version()), Manifest.name(shard, newest.version())));
        delete(
                archive,
                Stream.of(Manifest.FOLDER + shard + "/", folderOf(shard))
                        .flatMap(folder -> archive.store.list(folder).stream())
                        .filter(name -> !kept.contains(name) && versionOf(name) <= newest.version()));
    }

    private static void delete(Archive archive, Stream<String> names) {
        var _ = Archive.each(names, name -> {
                    archive.store.delete(name);
                    return name;
                })
                .toList();
    }

    static long versionOf(String name) {
        Matcher version = VERSION_IN_NAME.matcher(name);
        return version.find() ? Long.parseLong(version.group(1)) : Long.MAX_VALUE;
    }

    private static Set<Day> daysOf(Manifest manifest) {
        return manifest.catalogs().stream()
                .flatMap(catalog -> catalog.days().stream())
                .collect(Collectors.toSet());
    }

    private static Set<String> objectsOf(Archive archive, Set<Day> days) {
        return Archive.each(
                        days.stream(),
                        day -> Streams.concat(
                                Stream.of(day.listing()),
                                Stream.ofNullable(day.index()),
                                archive.packsOf(day).stream().map(PackEntry::head)))
                .flatMap(pieces -> pieces.map(Piece::object))
                .collect(Collectors.toSet());
    }

    static String folderOf(int shard) {
        return "shard-" + shard + "/";
    }

    private String prefix(Series series, long day) {
        return folderOf(base.shard()) + series.label() + "/" + LocalDate.ofEpochDay(day) + "/" + (base.version() + 1)
                + "-";
    }
}
