package harborwatch.services.incidents;

import static harborwatch.model.JsonBytes.literal;

import com.google.common.collect.Iterables;
import harborwatch.history.Chunk;
import harborwatch.history.Crossing;
import harborwatch.history.Distress;
import harborwatch.history.Playback;
import harborwatch.history.Point;
import harborwatch.history.Trail;
import harborwatch.history.Way;
import harborwatch.history.gaps.Period;
import harborwatch.model.Identity;
import harborwatch.model.JsonBytes;
import harborwatch.model.Name;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateJson;
import harborwatch.services.Json;
import harborwatch.services.names.NameDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Trails and playback as JSON: a track is its newest update with a list of points. */
public final class HistoryJson {
    private static final byte[] POINTS = literal(",\"points\":");
    private static final byte[] BEFORE = literal(",\"before\":");
    private static final byte[] AFTER = literal(",\"after\":");
    private static final byte[] IDENTITIES = literal(",\"identities\":");
    private static final byte[] SHOWN = literal(",\"shown\":[");
    private static final byte[] PRESENT = literal(",\"present\":[");
    private static final byte[] WAITS = literal(",\"waits\":[");
    private static final byte[] UNCONFIRMED = literal(",\"unconfirmed_during\":[");
    private static final byte[] FROM = literal("{\"from\":");
    private static final byte[] TO = literal(",\"to\":");
    private static final byte[] NULL = literal("null");
    private static final int TENTHS_IN_A_CIRCLE = 3600;

    /** The points from one time to another, both included, had this identity. */
    private record Spell(String identity, long from, long to) {}

    private record Signal(String emergency, long from, long to) {}

    /** What the track's identity was called up to a time, from the one before on. */
    private record FormerName(
            long to, @Nullable String name, @Nullable String callsign) {}

    private final Optional<NameDirectory> names;

    public HistoryJson(Optional<NameDirectory> names) {
        this.names = names;
    }

    public byte[] trail(Trail trail) {
        var out = new JsonBytes();
        openTrack(out, trail.track(), Long.MAX_VALUE);
        List<String> mergedFrom =
                trail.mergedFrom().stream().map(TrackRows::idText).toList();
        out.put(literal(",\"merged_from\":")).put(Json.MAPPER.writeValueAsBytes(mergedFrom));
        out.put(literal(",\"sensors\":"))
                .put(Json.MAPPER.writeValueAsBytes(trail.track().sensors()));
        out.put(literal(",\"trail_from\":")).putNumber(trail.from());
        if (trail.hasMore()) {
            out.put(literal(",\"more\":true"));
        }
        writeIdentities(out, trail.track().points());
        writePoints(out.put(literal(",\"trail\":")), trail.track().points());
        return out.put('}').take();
    }

    public byte[] playback(Playback playback, long from, long to, long stepMs) {
        var out = new JsonBytes();
        out.put(literal("{\"oldest\":")).putNumber(playback.oldest());
        if (playback.gaps().size() > 1) {
            out.put(literal(",\"gaps\":")).put(Json.MAPPER.writeValueAsBytes(playback.gaps()));
        }
        if (!playback.frozen().isEmpty()) {
            out.put(literal(",\"frozen\":")).put(Json.MAPPER.writeValueAsBytes(playback.frozen()));
        }
        out.put(literal(",\"newest\":")).putNumber(playback.newest());
        out.put(literal(",\"from\":")).putNumber(from);
        out.put(literal(",\"to\":")).putNumber(playback.coveredTo());
        out.put(literal(",\"step_ms\":")).putNumber(stepMs);
        if (playback.coveredTo() < to) {
            out.put(literal(",\"next\":")).putNumber(playback.coveredTo() + 1);
        }
        out.put(literal(",\"tracks\":["));
        for (int i = 0; i < playback.tracks().size(); i++) {
            Chunk track = playback.tracks().get(i);
            openTrack(i == 0 ? out : out.put(','), track, playback.coveredTo());
            writeFormerNames(out, track.last().identity(0), playback);
            List<Point> points = track.points();
            writeIdentities(out, points);
            writeEmergencies(out, playback.distress().getOrDefault(track.id(), List.of()));
            writePeriods(out.put(SHOWN), playback.shown().getOrDefault(track.id(), List.of()));
            Way way = playback.wayOf(track);
            writePeriods(out.put(PRESENT), way.present());
            writeAny(out, WAITS, way.waits());
            writeAny(
                    out,
                    UNCONFIRMED,
                    Period.union(Stream.concat(
                            playback.unconfirmed().getOrDefault(track.id(), List.of()).stream(),
                            way.unconfirmed().stream())));
            writeCrossings(out, way.crossings());
            writeExits(out, points, playback.runs().getOrDefault(track.id(), List.of()));
            if (!points.isEmpty() && points.getFirst().time() < playback.coveredFrom()) {
                writePoint(out.put(BEFORE), points.getFirst());
                points = points.subList(1, points.size());
            }
            if (!points.isEmpty() && points.getLast().time() > playback.coveredTo()) {
                writePoint(out.put(AFTER), points.getLast());
                points = points.subList(0, points.size() - 1);
            }
            writePoints(out.put(POINTS), points);
            out.put('}');
        }
        return out.put(']').put('}').take();
    }

    private void openTrack(JsonBytes out, Chunk track, long namedAt) {
        long identity = track.last().identity(0);
        UpdateJson.openObject(
                out,
                track.last(),
                0,
                track.shard(),
                track.epoch(),
                identity == Identity.NONE ? null : nameAt(identity, namedAt));
    }

    private @Nullable Name nameAt(long identity, long time) {
        return names.map(all -> all.findAt(identity, time)).orElse(null);
    }

    private void writeFormerNames(JsonBytes out, long identity, Playback playback) {
        List<FormerName> former = names.stream()
                .flatMapToLong(all -> all.renamings(identity))
                .filter(time -> time >= playback.coveredFrom() && time <= playback.coveredTo())
                .mapToObj(time -> {
                    Name name = nameAt(identity, time - 1);
                    return name == null
                            ? new FormerName(time - 1, null, null)
                            : new FormerName(time - 1, name.name(), name.callsign());
                })
                .toList();
        if (!former.isEmpty()) {
            out.put(literal(",\"former_names\":")).put(Json.MAPPER.writeValueAsBytes(former));
        }
    }

    private static void writeIdentities(JsonBytes out, List<Point> points) {
        var spells = new ArrayList<Spell>();
        String previous = null;
        for (Point point : points) {
            String identity = point.identity();
            if (identity != null) {
                long from = identity.equals(previous) ? spells.removeLast().from() : point.time();
                spells.add(new Spell(identity, from, point.time()));
            }
            previous = identity;
        }
        out.put(IDENTITIES).put(Json.MAPPER.writeValueAsBytes(spells));
    }

    private static void writeCrossings(JsonBytes out, List<Crossing> crossings) {
        for (int i = 0; i < crossings.size(); i++) {
            Crossing crossing = crossings.get(i);
            (i == 0 ? out.put(literal(",\"crossings\":[")) : out.put(','))
                    .put(FROM)
                    .putNumber(crossing.inside().from());
            out.put(TO).putNumber(crossing.inside().to());
            writePoints(out.put(POINTS), List.of(crossing.start(), crossing.end()));
            out.put('}');
        }
        if (!crossings.isEmpty()) {
            out.put(']');
        }
    }

    private static void writeExits(JsonBytes out, List<Point> inside, List<List<Point>> runs) {
        var exits = new ArrayList<Point>();
        int next = 0;
        boolean wasInside = false;
        for (Point point : Iterables.concat(runs)) {
            boolean isInside = next < inside.size() && inside.get(next).time() == point.time();
            if (wasInside && !isInside) {
                exits.add(point);
            }
            next += isInside ? 1 : 0;
            wasInside = isInside;
        }
        if (!exits.isEmpty()) {
            writePoints(out.put(literal(",\"exits\":")), exits);
        }
    }

    private static void writeAny(JsonBytes out, byte[] opening, List<Period> periods) {
        if (!periods.isEmpty()) {
            writePeriods(out.put(opening), periods);
        }
    }

    /** After the list's opening. */
    private static void writePeriods(JsonBytes out, List<Period> periods) {
        for (int i = 0; i < periods.size(); i++) {
            (i == 0 ? out : out.put(',')).put(FROM).putNumber(periods.get(i).from());
            out.put(TO).putNumber(periods.get(i).to()).put('}');
        }
        out.put(']');
    }

    private static void writeEmergencies(JsonBytes out, List<Distress> spells) {
        if (!spells.isEmpty()) {
            List<Signal> signals = spells.stream()
                    .map(spell -> new Signal(spell.emergency().label(), spell.from(), spell.to()))
                    .toList();
            out.put(literal(",\"emergencies\":")).put(Json.MAPPER.writeValueAsBytes(signals));
        }
    }

    private static void writePoints(JsonBytes out, List<Point> points) {
        out.put('[');
        for (int i = 0; i < points.size(); i++) {
            writePoint(i == 0 ? out : out.put(','), points.get(i));
        }
        out.put(']');
    }

    private static void writePoint(JsonBytes out, Point point) {
        out.put('[').putNumber(point.time());
        out.put(',').putFixed(point.latE6(), 6).put(',').putFixed(point.lonE6(), 6);
        out.put(',').putFixed(Math.round(point.speedMps() * 10), 1);
        out.put(',')
                .putFixed(Math.floorMod(Math.round(point.courseDeg() * 10), TENTHS_IN_A_CIRCLE), 1)
                .put(',');
        (point.altM() == Point.NO_ALTITUDE ? out.put(NULL) : out.putNumber(point.altM())).put(']');
    }
}
