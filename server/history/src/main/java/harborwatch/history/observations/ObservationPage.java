package harborwatch.history.observations;

import static harborwatch.model.TrackedObservations.NO_TRACK;

import harborwatch.history.archive.Catalog;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;
import harborwatch.model.TrackedObservations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An answer to an {@link ObservationQuery}, from one shard or from all.
 *
 * @param found in order, and each once
 * @param through how far the answer is complete: less than was asked if it was cut short
 * @param completeFrom no observation from this time on has expired
 * @param holes the periods that lack observations for another reason: a backup lacked them, or a release kept none
 * @param earliest the time of the earliest that is kept, or the present if none is
 */
public record ObservationPage(TrackedObservations found, Cursor through, long completeFrom, Gaps holes, long earliest) {
    /** Nothing is given from a time that some shard no longer has whole. */
    public static ObservationPage join(List<ObservationPage> pages, int limit) {
        long completeFrom =
                pages.stream().mapToLong(ObservationPage::completeFrom).max().orElseThrow();
        Gaps holes = pages.stream().map(ObservationPage::holes).reduce(Gaps.NONE, Gaps::and);
        long earliest =
                pages.stream().mapToLong(ObservationPage::earliest).min().orElseThrow();

        Cursor through =
                Collections.min(pages.stream().map(ObservationPage::through).toList());
        var all = new TrackedObservations();
        all.rows()
                .reserve(pages.stream()
                        .mapToInt(page -> page.countThrough(through))
                        .sum());
        for (ObservationPage page : pages) {
            int end = page.countThrough(through);
            all.addAll(page.found, Math.min(end, page.countThrough(Cursor.before(completeFrom))), end);
        }
        return new ObservationPage(all, through, completeFrom, holes, earliest).first(limit);
    }

    /** Each once. */
    public static TrackedObservations inOrder(TrackedObservations some) {
        return new ObservationPage(some, Cursor.before(Long.MAX_VALUE), 0, Gaps.NONE, 0).first(some.size() + 1).found;
    }

    /** Reads page after page, and returns the {@link #gaps} of all. */
    public static List<Period> forEach(
            ObservationQuery query,
            Function<ObservationQuery, ObservationPage> read,
            Consumer<TrackedObservations> visitor) {
        List<Period> gaps = List.of();
        for (Cursor after = query.after(); after.compareTo(query.through()) < 0; ) {
            ObservationPage page = read.apply(query.between(after, query.through()));
            visitor.accept(page.found);
            gaps = Period.union(Stream.concat(gaps.stream(), page.gaps().stream()));
            after = page.through;
        }
        return gaps;
    }

    /** A replica's page, with what it lacks now that the archive adds to it. */
    public ObservationPage beside(Catalog archived) {
        var missing = new Gaps(archived.missingBeside(completeFrom), List.of());
        return new ObservationPage(found, through, 0, holes.and(missing), Math.min(earliest, archived.earliest()));
    }

    /** With one more gap. */
    public ObservationPage lacking(Period some) {
        return new ObservationPage(found, through, completeFrom, holes.and(Gaps.outage(some)), earliest);
    }

    ObservationPage through(Cursor end) {
        return new ObservationPage(found, end, completeFrom, holes, earliest);
    }

    /** The time from which all observations are kept, but for those between a backup and its restore. */
    public long oldest() {
        return missing().oldest();
    }

    /** The periods that may lack some. The first is all before the earliest that is kept. */
    public List<Period> gaps() {
        return missing().periods();
    }

    private Gaps.Missing missing() {
        return holes.ofObservations(Math.max(completeFrom, earliest));
    }

    /** True if an observation is still on its way to the shard that will apply it. */
    public boolean lacksTracks() {
        return found.tracks().contains(NO_TRACK);
    }

    /** Fills in the missing tracks from a later answer. */
    public void takeTracksFrom(ObservationPage later) {
        var missing = new HashMap<Cursor, Integer>();
        for (int row = 0; row < found.size(); row++) {
            if (found.track(row) == NO_TRACK) {
                missing.put(Cursor.at(found.rows(), row), row);
            }
        }
        for (int row = 0; row < later.found.size(); row++) {
            Integer ours = missing.get(Cursor.at(later.found.rows(), row));
            if (ours != null) {
                found.tracks().set(ours.intValue(), later.found.track(row));
            }
        }
    }

    /**
     * Sorts, and keeps the first. Each shard that forwarded an observation has a copy without a track, which gives way
     * to any other copy.
     */
    ObservationPage first(int limit) {
        Observations rows = found.rows();
        int[] order = sorted();
        var kept = new IntArrayList(Math.min(limit, order.length));
        Cursor end = through;
        for (int i = 0; i < order.length; i++) {
            int row = order[i];
            if (end.compareTo(rows.time[row], rows.sensor[row], rows.seq[row]) < 0) {
                break;
            }
            if (kept.size() == limit - 1 && i + 1 < order.length) {
                end = Cursor.at(rows, row);
            }
            if (i == 0 || compare(rows, order[i - 1], row) != 0) {
                kept.add(row);
            }
        }
        return new ObservationPage(found.pick(kept.toIntArray()), end, completeFrom, holes, earliest);
    }

    /** This empty page, with those of a longer one that come next after a cursor. */
    ObservationPage filledFrom(ObservationPage longer, Cursor after, int limit) {
        int from = longer.countThrough(after);
        Cursor end =
                from + limit < longer.found.size() ? Cursor.at(longer.found.rows(), from + limit - 1) : longer.through;
        int to = longer.countThrough(end);
        found.addAll(longer.found, from, to);
        return new ObservationPage(found, end, Math.max(completeFrom, longer.completeFrom), holes, earliest);
    }

    private int countThrough(Cursor cursor) {
        int low = 0;
        for (int high = found.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (cursor.compareTo(Cursor.at(found.rows(), middle)) >= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** By time and sensor first, which takes no comparisons. */
    private int[] sorted() {
        Observations rows = found.rows();
        int[] order = IntStream.range(0, found.size()).toArray();
        long[] keys = timesAndSensors(rows);
        LongArrays.radixSortIndirect(order, keys, 0, order.length, true);
        int[] scratch = order.clone();
        for (int from = 0, to = 0; from < order.length; from = to) {
            while (to < order.length && keys[order[to]] == keys[order[from]]) {
                to++;
            }
            IntArrays.mergeSort(
                    order,
                    from,
                    to,
                    (one, other) -> {
                        int byReport = compare(rows, one, other);
                        return byReport != 0 ? byReport : Long.compare(found.track(other), found.track(one));
                    },
                    scratch);
        }
        return order;
    }

    /** Numbers that are in their order. */
    private static long[] timesAndSensors(Observations rows) {
        var ranks = new Object2IntOpenHashMap<String>();
        Arrays.stream(rows.sensor, 0, rows.size())
                .distinct()
                .sorted()
                .forEachOrdered(sensor -> ranks.put(sensor, ranks.size()));
        long earliest = Arrays.stream(rows.time, 0, rows.size()).min().orElse(0);
        long[] keys = new long[rows.size()];
        Arrays.setAll(
                keys,
                row -> Math.multiplyExact(rows.time[row] - earliest, ranks.size()) + ranks.getInt(rows.sensor[row]));
        return keys;
    }

    public ByteBuffer encode() {
        var out = new ByteWriter();
        found.write(out);
        through.write(out);
        holes.write(out.putLong(completeFrom));
        return out.putLong(earliest).view();
    }

    public static ObservationPage decode(ByteBuffer bytes) {
        var in = new ByteReader(bytes);
        return new ObservationPage(
                TrackedObservations.read(in), Cursor.read(in), in.getLong(), Gaps.read(in), in.getLong());
    }

    /** A sensor that wrongly uses one number in two places has both saved, so the place counts too. */
    private static int compare(Observations rows, int one, int other) {
        int order = Long.compare(rows.time[one], rows.time[other]);
        order = order != 0 || rows.sensor[one].equals(rows.sensor[other])
                ? order
                : rows.sensor[one].compareTo(rows.sensor[other]);
        order = order != 0 ? order : Long.compare(rows.seq[one], rows.seq[other]);
        order = order != 0 ? order : Integer.compare(rows.latE7[one], rows.latE7[other]);
        return order != 0 ? order : Integer.compare(rows.lonE7[one], rows.lonE7[other]);
    }
}
