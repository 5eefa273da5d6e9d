package harborwatch.history;

import com.google.common.base.Strings;
import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrailSpacing;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of one track's past.
 *
 * @param last one row: the newest update of that stretch, which {@code shard} committed in {@code epoch}
 * @param points oldest first
 * @param sensors those that fed it
 * @param phases as its minute noted them; {@link #phasesIn} completes them
 * @param firmUntil the points up to this time are an earlier release's, which gave them however close they were
 */
public record Chunk(
        int shard,
        long epoch,
        TrackRows last,
        List<Point> points,
        List<Contribution> sensors,
        List<Phase> phases,
        long firmUntil) {
    /** No update has it. */
    static final long NO_VERSION = 0;

    static final long HIGHEST_VERSION = (1L << 40) - 1;

    private static final int VERSION = 4;

    public Chunk(int shard, long epoch, TrackRows last, List<Point> points, List<Contribution> sensors) {
        this(shard, epoch, last, points, sensors, List.of(), 0);
    }

    public long id() {
        return last.id(0);
    }

    long version() {
        return last.version(0);
    }

    /** It has no update, but only the sensors of a track that left the shard before it was shown. */
    boolean hasOnlyCounts() {
        return version() == NO_VERSION;
    }

    public @Nullable String identity() {
        return Identity.text(last.identity(0), last.identityText(0));
    }

    /** The keys of all the identities that the track had. */
    LongSet identities() {
        var keys = new LongArraySet();
        if (last.identity(0) != Identity.NONE) {
            keys.add(last.identity(0));
        }
        String previous = identity();
        for (Point point : points) {
            if (point.identity() != null && !point.identity().equals(previous)) {
                previous = point.identity();
                keys.add(Identity.keyOf(previous));
            }
        }
        return keys;
    }

    Chunk with(List<Point> otherPoints, List<Contribution> otherSensors) {
        return new Chunk(shard, epoch, last, otherPoints, otherSensors, List.of(), firmUntil);
    }

    Chunk firmUntil(long time) {
        return new Chunk(shard, epoch, last, points, sensors, phases, time);
    }

    /**
     * Without the points that follow another too soon. A minute cannot leave them out itself: it does not know whether a
     * position is a track's last, nor what another minute or shard has. Reads do this to each stored chunk, and again once
     * those are joined.
     *
     * @param until later points are left alone
     */
    Chunk spaced(long until) {
        var kept = new ArrayList<Point>(points.size());
        for (Point point : points) {
            if (kept.isEmpty()
                    || point.time() - kept.getLast().time() >= TrailSpacing.SHORTEST_GAP_MS
                    || point.time() <= firmUntil
                    || point.time() > until) {
                kept.add(point);
            }
        }
        return new Chunk(shard, epoch, last, kept, sensors, phases, firmUntil);
    }

    Chunk spaced() {
        return spaced(Long.MAX_VALUE);
    }

    /** Or 0. */
    static long lastTimeOf(List<Point> points) {
        return points.isEmpty() ? 0 : points.getLast().time();
    }

    /**
     * Reports that waited out a stall of the shard are dated within it, but what they changed reached no screen until its end.
     * A track that they began would else be shown beside the frozen one that it replaced.
     */
    Chunk heldUpBy(List<Period> stalls, long minute) {
        if (stalls.isEmpty()) {
            return this;
        }
        List<Phase> dated = phasesIn(minute);
        List<Phase> held = dated.stream()
                .map(phase -> phase.since(Period.firstOutside(stalls, phase.since())))
                .toList();
        return held.equals(dated) ? this : with(held);
    }

    /** A backup does not say which shard a stall was of. So a chunk that has a point in one gets a phase that begins as it ends. */
    Chunk markedWith(List<Period> stalls, long minute) {
        Chunk marked = heldUpBy(stalls, minute);
        for (Period stall : stalls) {
            if (points.stream().anyMatch(point -> stall.contains(point.time())) && !marked.isMarkedWith(stall)) {
                var all = new ArrayList<>(marked.phasesIn(minute));
                int earlier = (int) all.stream()
                        .takeWhile(phase -> phase.since() <= stall.to())
                        .count();
                if (earlier > 0) {
                    all.add(earlier, all.get(earlier - 1).since(stall.to() + 1));
                    marked = marked.with(all);
                }
            }
        }
        return marked;
    }

    boolean isMarkedWith(Period stall) {
        return phases.stream().anyMatch(phase -> phase.since() == stall.to() + 1);
    }

    /** For a restored one. Backups before 0.13.0 could have it held up for hours by a wrong clock's leap. */
    Chunk shownWithin(long minute) {
        long latest = OpenMinutes.finalAt(minute + 1);
        return points.isEmpty()
                ? this
                : with(phases.stream()
                        .map(phase -> phase.since() > latest
                                        && !phase.isEndAfterBackup()
                                        && phase.since() != MinutePhases.FIRST_POINT
                                ? phase.since(
                                        phase.isOnScreen()
                                                ? points.getFirst().time()
                                                : points.getLast().time() + 1)
                                : phase)
                        .toList());
    }

    /** For a backup of a restored chunk, which would else seem to go on until that backup's time. */
    Chunk endedBy(Phase end) {
        return hasEndAfterBackup()
                ? this
                : with(Stream.concat(phases.stream(), Stream.of(end)).toList());
    }

    /** For a track that has ended with no update that says so. It changes this chunk's. */
    Chunk ended() {
        if (!last.status(0).isFinal()) {
            int lasting = last.flags(0) & (TrackRows.FLAG_WAS_SHOWN | TrackRows.FLAG_IDENTITY_CORRECTED);
            last.setHead(0, last.version(0), Status.ENDED, last.kind(0), lasting);
        }
        return this;
    }

    /** Clients may have seen any version of a track whose last updates have expired, so it gets the highest. */
    Chunk withExpiredEnd() {
        ended().last.setHead(0, HIGHEST_VERSION, Status.ENDED, last.kind(0), last.flags(0));
        return this;
    }

    private boolean hasEndAfterBackup() {
        return !phases.isEmpty() && phases.getLast().isEndAfterBackup();
    }

    private Chunk with(List<Phase> otherPhases) {
        return new Chunk(shard, epoch, last, points, sensors, otherPhases, firmUntil);
    }

    /**
     * Whether a track that is on the screens in this chunk may have had no later one by the time of a backup. It then ended with that.
     *
     * @param asOf the backup's time, or 0 if that is unknown
     */
    boolean mayBeLastBefore(long asOf) {
        long end = hasEndAfterBackup() ? phases.getLast().since() : asOf;
        int silentMinutes = hasEmergency() ? Presence.SILENT_MINUTES_IN_DISTRESS : Presence.SILENT_MINUTES;
        return Minute.of(end) - Minute.of(last.time(0)) <= silentMinutes;
    }

    /** Its update is not final, and lacks the flag that all stored ones have since that release. */
    boolean isOpenFromBefore050() {
        return !last.status(0).isFinal() && (last.flags(0) & TrackRows.FLAG_WAS_SHOWN) == 0;
    }

    /** False for a plot that was merged before anyone saw it. */
    boolean wasShown() {
        return last.wasEverShown(0) || (last.status(0) != Status.MERGED && !hasOnlyCounts());
    }

    /** In order, and at least one. Releases before 0.7.0 noted none, so theirs follow from the last update. */
    List<Phase> phasesIn(long minute) {
        if (hasEndAfterBackup()) {
            List<Phase> own = with(phases.subList(0, phases.size() - 1)).phasesIn(minute);
            return Stream.concat(own.stream(), Stream.of(phases.getLast())).toList();
        }
        long firstMs = points.isEmpty() ? last.time(0) : points.getFirst().time();
        if (!phases.isEmpty() && phases.getLast().look() == Phase.lookOf(last, 0)) {
            return phases.stream()
                    .map(phase -> phase.since() == MinutePhases.FIRST_POINT ? phase.since(firstMs) : phase)
                    .toList();
        }
        var phase = new Phase(Phase.lookOf(last, 0), firstMs, version());
        if (points.isEmpty()) {
            // An update that is dated before its minute came once the minute before was final.
            return List.of(Minute.of(firstMs) < minute ? phase.since(OpenMinutes.finalAt(minute - 1)) : phase);
        }
        return phase.isOnScreen()
                ? List.of(phase)
                : List.of(
                        new Phase(Phase.lookOf(Status.LIVE, 0, last.condition(0)), firstMs, version() - 1),
                        phase.since(points.getLast().time() + 1));
    }

    /** Once time has stepped back, a reader can find a minute both in memory and in the store. */
    boolean isCopyOf(Chunk other) {
        return id() == other.id()
                && version() == other.version()
                && points.equals(other.points)
                && sensors.equals(other.sensors);
    }

    boolean hasEmergency() {
        return Condition.emergency(last.condition(0)) != Emergency.NONE
                || phases.stream().anyMatch(phase -> phase.emergency() != Emergency.NONE);
    }

    /** The sensors' names come first. Each chunk follows its id and length, so that a reader can skip it. */
    static void write(ByteWriter out, List<Chunk> chunks) {
        var sensorNumbers = new LinkedHashMap<String, Integer>();
        for (Chunk chunk : chunks) {
            for (Contribution each : chunk.sensors) {
                sensorNumbers.putIfAbsent(each.sensor(), sensorNumbers.size());
            }
        }
        out.putByte(VERSION).putVarint(sensorNumbers.size());
        sensorNumbers.keySet().forEach(out::putString);
        var body = new ByteWriter();
        out.putVarint(chunks.size());
        for (Chunk chunk : chunks) {
            body.clear();
            chunk.last.write(body.putVarint(chunk.shard).putVarint(chunk.epoch));
            Point.write(body, chunk.points);
            chunk.writeOtherIdentities(body);
            body.putVarint(chunk.sensors.size());
            for (Contribution each : chunk.sensors) {
                body.putVarint(sensorNumbers.getOrDefault(each.sensor(), 0)).putVarint(each.reports());
                body.putSignedVarint(each.last() - chunk.last.time(0));
            }
            Phase.write(body, chunk.phases);
            body.putVarint(chunk.firmUntil);
            out.putLong(chunk.id()).putVarint(body.size()).putBytes(body.view().array(), body.size());
        }
    }

    static List<Chunk> read(ByteReader stored, LongPredicate wanted) {
        int version = stored.getVersion("a block of history", VERSION);
        ByteReader in = version < VERSION ? OldFormats.block(version, stored) : stored;
        List<String> sensorNames = in.getList(ByteReader::getString);
        var chunks = new ArrayList<Chunk>();
        for (int left = in.getCount(); left > 0; left--) {
            long id = in.getLong();
            int length = in.getCount();
            if (wanted.test(id)) {
                chunks.add(readBody(in, sensorNames));
            } else {
                in.take(length);
            }
        }
        return chunks;
    }

    /** Of the points whose identity is not that of the last update, which are few. */
    private void writeOtherIdentities(ByteWriter out) {
        String usual = identity();
        for (int i = 0; i < points.size(); i++) {
            if (!Objects.equals(points.get(i).identity(), usual)) {
                out.putVarint(i + 1).putString(Strings.nullToEmpty(points.get(i).identity()));
            }
        }
        out.putVarint(0);
    }

    private static Chunk readBody(ByteReader in, List<String> sensorNames) {
        var head = new Chunk(in.getVarintAsInt(), in.getVarint(), TrackRows.read(in), List.of(), List.of());
        List<Point> points = Point.read(in, head.identity());
        var sensors = new ArrayList<Contribution>();
        for (int next = in.getVarintAsInt(); next > 0; next = in.getVarintAsInt()) {
            points.set(next - 1, points.get(next - 1).withIdentity(Strings.emptyToNull(in.getString())));
        }
        for (int left = in.getCount(); left > 0; left--) {
            sensors.add(new Contribution(
                    sensorNames.get(in.getVarintAsInt()),
                    in.getVarintAsInt(),
                    head.last.time(0) + in.getSignedVarint()));
        }
        return new Chunk(head.shard, head.epoch, head.last, points, sensors, Phase.read(in), in.getVarint());
    }
}
