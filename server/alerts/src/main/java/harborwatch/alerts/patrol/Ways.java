package harborwatch.alerts.patrol;

import harborwatch.alerts.Table;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Keeps the updates that rules have yet to judge: while a track is unconfirmed, the step's budget is spent, or the node lacks rules.
 * Each is a small row on its track, so whichever worker or shard has the track next judges it.
 */
final class Ways {
    /** About. */
    static final int BYTES_OF_A_ROW = 100;

    /** Beyond these, the update that says least about the way gives place. */
    private static final int MOST_OF_A_TRACK = 16;

    /** The part of the row that has the last judged update. */
    private static final long START = 0;

    /** A way that ends longer before its track's update has been with a release that does not keep it up. */
    private static final long OUTDATED_MS = 5_000;

    /** How many unconfirmed updates have come in a row, and the time of the first. */
    record Doubt(long updates, long sinceMs) {
        static final Doubt NONE = new Doubt(0, 0);

        Doubt after(Pose update) {
            return update.isUnconfirmed ? new Doubt(updates + 1, updates == 0 ? update.timeMs : sinceMs) : NONE;
        }
    }

    record Waypoint(long part, Pose pose, Doubt doubt) {}

    private final Tables tables;
    private final int table;
    private final BiFunction<TableRow.Key, byte[], TableRow> anchored;

    private Ways(Tables tables, int table, BiFunction<TableRow.Key, byte[], TableRow> anchored) {
        this.tables = tables;
        this.table = table;
        this.anchored = anchored;
    }

    static Ways onTracks(Tables tables) {
        return new Ways(tables, Table.WAYS, (key, payload) -> TableRow.onTrack(key, key.id(), payload));
    }

    /** Those of {@link Arrears}, which stay whatever becomes of their tracks. */
    static Ways onShard(int shard, Tables tables) {
        return new Ways(tables, Table.ARREARS, (key, payload) -> TableRow.onShard(key, shard, payload));
    }

    /** Takes in those of some rows that are ways', and returns their contacts. */
    Collection<Contact> load(Collection<TableRow> rows, LongFunction<Contact> contactOf) {
        var loaded = new LinkedHashSet<Contact>();
        for (TableRow row :
                rows.stream().filter(any -> any.key().table() == table).toList()) {
            var in = new ByteReader(row.payload());
            Contact contact = contactOf.apply(row.key().id());
            contact.way.add(
                    new Waypoint(row.key().part(), Pose.readWhole(in), new Doubt(in.getVarint(), in.getVarint())));
            if (in.remaining() > 0) {
                contact.progress = Progress.read(in);
            }
            loaded.add(contact);
        }
        for (Contact contact : loaded) {
            if (table == Table.WAYS
                    && (contact.pose.timeMs == 0
                            || contact.pose.timeMs - contact.way.getLast().pose.timeMs > OUTDATED_MS)) {
                var _ = take(contact);
                contact.progress = Progress.NONE;
            } else {
                contact.whereabouts.beginAt(
                        contact.way.getFirst().part == START ? contact.way.removeFirst().pose : null);
            }
        }
        return loaded;
    }

    /** Adds an update to the end of a contact's way. */
    void add(Contact contact, Pose update) {
        List<Waypoint> way = contact.way;
        if (way.isEmpty()) {
            putStart(contact);
        }
        Doubt doubt = way.isEmpty() ? Doubt.NONE : way.getLast().doubt;
        Pose kept = new Pose(contact.pose.track).set(update);
        way.add(new Waypoint((way.isEmpty() ? START : way.getLast().part) + 1, kept, doubt.after(update)));
        put(contact, way.getLast());
        if (way.size() > MOST_OF_A_TRACK) {
            int least = IntStream.range(1, way.size() - 1)
                    .boxed()
                    .min(Comparator.comparingDouble(
                            at -> weight(way.get(at - 1).pose, way.get(at).pose, way.get(at + 1).pose)))
                    .orElseThrow();
            tables.delete(keyOf(contact, way.remove(least).part));
        }
    }

    /** Removes a contact's way, and returns it. */
    List<Pose> take(Contact contact) {
        List<Pose> way = of(contact);
        advance(contact, way.size());
        return way;
    }

    static List<Pose> of(Contact contact) {
        return contact.way.stream().map(Waypoint::pose).toList();
    }

    /** Removes the first updates of a way, which have been judged, and keeps how far the next has been. */
    void advance(Contact contact, int judged) {
        List<Waypoint> done = contact.way.subList(0, judged);
        done.forEach(point -> tables.delete(keyOf(contact, point.part)));
        done.clear();
        if (contact.way.isEmpty()) {
            tables.delete(keyOf(contact, START));
        } else {
            putStart(contact);
            put(contact, contact.way.getFirst());
        }
    }

    private void putStart(Contact contact) {
        Pose start = contact.whereabouts.lastJudged();
        if (start != null) {
            put(contact, new Waypoint(START, start, Doubt.NONE));
        }
    }

    /** How far an update lies from where its neighbours put it. On a straight way, the one with the closest neighbours is least. */
    private static double weight(Pose before, Pose update, Pose after) {
        long spanMs = Math.max(1, after.timeMs - before.timeMs);
        double share = (double) (update.timeMs - before.timeMs) / spanMs;
        double climbM = update.altM - before.altM - share * (after.altM - before.altM);
        return update.mostMetresFrom((int) (before.latE7 + share * ((double) after.latE7 - before.latE7)), (int)
                        (before.lonE7 + share * ((double) after.lonE7 - before.lonE7)))
                + (Double.isNaN(climbM) ? 0 : Math.abs(climbM))
                + spanMs / 1e3;
    }

    private void put(Contact contact, Waypoint point) {
        var out = new ByteWriter();
        point.pose.writeWhole(out);
        out.putVarint(point.doubt.updates).putVarint(point.doubt.sinceMs);
        if (point.part != START
                && point.part == contact.way.getFirst().part
                && !contact.progress.equals(Progress.NONE)) {
            contact.progress.write(out);
        }
        tables.put(anchored.apply(keyOf(contact, point.part), out.toBytes()));
    }

    private TableRow.Key keyOf(Contact contact, long part) {
        return new TableRow.Key(table, contact.pose.track, part);
    }
}
