package harborwatch.tracking.edges;

import static harborwatch.tracking.Tuning.REVIEW_MS;

import com.google.common.primitives.Ints;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Correction.Target;
import harborwatch.model.TrackRows;
import harborwatch.tracking.Territory;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.identity.Rivalry;
import harborwatch.tracking.pairs.Counterparts;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.rows.RowCodec;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Meter;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Custody;
import harborwatch.tracking.track.Removal;
import harborwatch.tracking.track.Timers;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Shows our tracks to the neighbours that they are near, and keeps the copies of theirs. Each copy says when the next is
 * due, and is withdrawn when its track ends or moves away. Since any message may be lost, a ghost also lapses.
 */
public final class Ghosts {
    /** The ghost of a neighbour that is down takes no reports, but its track is still shown, so it bars a second. */
    private static final long ORPHAN_LIFE_MS = 6_000;
    /** It keeps its object off the screen, for as long as its course says where that is. */
    private static final long SUPPRESSED_ORPHAN_LIFE_MS = 60_000;

    private static final int FORMAT = 7;

    private static final int MOST_GHOSTS = 250_000;
    private static final double NAMESAKE_SEARCH_M = 8_000;
    private static final double ALERT_M = 60;
    private static final double WAKING_M = 140;
    private static final long RADARS_MS = 2_000;
    /** A ghost outlives one lost renewal by this much. */
    private static final long GRACE_MS = 600;
    /** A track that is not live changes little while it has no reports. */
    private static final long HIDDEN_RENEWAL_MS = 4_000;

    private final Territory territory;
    private final Tracks tracks;
    private final Changes changes;
    private final Borders borders;
    private final AwakeClock clock;
    private final RowCodec codec;
    private final Counterparts counterparts;
    private final Inquiries inquiries;
    private final Int2ObjectMap<Message> messages = new Int2ObjectOpenHashMap<>();
    private final List<Track> announced = new ArrayList<>();
    private final IntArrayList knownSlots = new IntArrayList();

    /** What is being gathered for one neighbour. Each track has a row, and the time until its next. */
    private static final class Message {
        final LongArrayList withdrawn = new LongArrayList();
        /** For each suppressed track of the neighbour's whose survivor has moved on: its id, and that one's id and shard. */
        final LongArrayList redirections = new LongArrayList();

        final LongArrayList asked = new LongArrayList();
        final TrackRows rows = new TrackRows();
        final ByteWriter renewals = new ByteWriter();
        long radarsToldAwakeMs;
    }

    Ghosts(Territory territory, Tracks tracks, Changes changes, Borders borders) {
        this.territory = territory;
        this.tracks = tracks;
        this.changes = changes;
        changes.onClosing(track -> send(track, Custody.NOBODY, 0));
        this.borders = borders;
        clock = tracks.clock;
        codec = new RowCodec(tracks);
        counterparts = new Counterparts(tracks);
        inquiries = new Inquiries(tracks);
    }

    /** Has the track's ghosts sent at the end of this step, and not only at its next review. */
    public void announce(Track track) {
        if (!track.custody.isAnnounced) {
            track.custody.isAnnounced = true;
            announced.add(track);
        }
    }

    /** Returns false if there is nobody to ask. A neighbour that has the identity too sends a ghost back. */
    public boolean askForNamesakes(Track track) {
        inquiries.consider(track);
        announce(track);
        return borders.neighboursWithin(track, NAMESAKE_SEARCH_M).length > 0;
    }

    /** True if another live track has its identity, on any shard. Call it at each review of a live track. */
    public boolean hasLiveNamesake(Track track) {
        return inquiries.hasLiveNamesake(track);
    }

    /** Shows a track, for a time, to every shard within a distance of where it was last seen. */
    public void showAround(Track track, double withinM, long renewalMs) {
        for (int shard : borders.neighboursAround(track, withinM)) {
            write(track, shard, renewalMs);
            tracks.meter.add(Meter.GHOST);
        }
    }

    /** Call it after each review of one of our tracks, with the longest time to the next. */
    public void renew(Track track, long restMs) {
        inquiries.consider(track);
        if (track.isLoneFix()) {
            askAround(track);
        }
        int[] audience = inquiries.withRivals(track, audienceOf(track));
        if (track.isLive()
                || track.isSuppressed()
                || clock.awakeMs() + restMs - REVIEW_MS / 2 > track.custody.renewalAwakeMs
                || !Arrays.equals(audience, track.custody.shownTo)) {
            send(track, audience, restMs);
        }
    }

    /** Drops a ghost that its owner no longer renews. */
    public void review(Track ghost) {
        long orphanMs = territory.isReachable(ghost.ghostOf)
                ? 0
                : ghost.isSuppressed() ? SUPPRESSED_ORPHAN_LIFE_MS : ORPHAN_LIFE_MS;
        if (clock.awakeMs() > Math.max(lapseAwakeMs(ghost), ghost.heardAwakeMs + orphanMs)) {
            tracks.remove(ghost);
        } else {
            ghost.restsUntilAwakeMs = clock.awakeMs() + Math.max(HIDDEN_RENEWAL_MS, Timers.routineMs(ghost));
            setTimer(ghost);
        }
    }

    public void accept(int neighbour, byte[] message) {
        var in = new ByteReader(message).expectVersion("the list of ghosts", FORMAT);
        for (int left = in.getCount(); left > 0; left--) {
            Track ghost = tracks.withId(in.getLong());
            if (ghost != null && ghost.ghostOf == neighbour) {
                tracks.remove(ghost);
            }
        }
        for (int left = in.getCount(); left > 0; left--) {
            redirect(tracks.withId(in.getLong()), in.getLong(), (int) in.getLong());
        }
        for (int left = in.getCount(); left > 0; left--) {
            inquiries.answer(in.getLong(), holder -> write(holder, neighbour, HIDDEN_RENEWAL_MS));
        }
        TrackRows rows = TrackRows.readWhole(in);
        fetchKnown(rows);
        for (int row = 0; row < rows.size(); row++) {
            long renewalMs = in.getVarint();
            Track known = tracks.withId(rows.id(row));
            if (known == null ? tracks.ghosts() < MOST_GHOSTS : known.isGhost() && known.version <= rows.version(row)) {
                boolean wasLive = known != null && known.isLive();
                long heardMs = known == null ? 0 : known.transponder.heardMs;
                Track ghost = codec.read(rows, row, clock);

                haunt(ghost, neighbour, renewalMs);
                learnFrom(ghost, wasLive, ghost.transponder.heardMs > heardMs);
            }
        }
        tracks.sensors.adoptRadars(in.getLastBlob());
    }

    /** By neighbour. */
    public SortedMap<Integer, byte[]> take() {
        for (Track track : announced) {
            track.custody.isAnnounced = false;
            if (tracks.holds(track) && !track.isGhost()) {
                askAround(track);
                send(
                        track,
                        inquiries.withRivals(track, audienceOf(track)),
                        Math.max(REVIEW_MS, tracks.timers.leftMs(track)));
            }
        }
        announced.clear();
        long[] asked = inquiries.take();
        if (asked.length > 0) {
            territory.others().forEach(other -> messageFor(other).asked.addElements(0, asked));
        }
        var taken = new TreeMap<Integer, byte[]>();
        messages.forEach((neighbour, message) -> {
            if (message.rows.size() + message.withdrawn.size() + message.redirections.size() + message.asked.size() > 0
                    // A neighbour can get a misaligned radar's plots of ships that are far from its edge.
                    || (clock.awakeMs() - message.radarsToldAwakeMs >= RADARS_MS && tracks.sensors.isAnyTurned())) {
                taken.put(neighbour, seal(message));
            }
        });
        return taken;
    }

    /** For a track that has just been handed over. */
    void keepAsGhost(Track track, int neighbour) {
        track.custody.shownTo = Custody.NOBODY;
        track.restsUntilAwakeMs = 0;
        haunt(track, neighbour, REVIEW_MS);
    }

    private void haunt(Track ghost, int owner, long renewalMs) {
        tracks.setOwner(ghost, owner);
        ghost.heardAwakeMs = clock.awakeMs();
        ghost.custody.renewalAwakeMs = clock.awakeMs() + renewalMs;
        setTimer(ghost);
    }

    private void setTimer(Track ghost) {
        tracks.timers.set(ghost, Math.min(ghost.restsUntilAwakeMs, lapseAwakeMs(ghost)));
    }

    private static long lapseAwakeMs(Track ghost) {
        return 2 * ghost.custody.renewalAwakeMs - ghost.heardAwakeMs + GRACE_MS;
    }

    private void fetchKnown(TrackRows rows) {
        knownSlots.clear();
        for (int row = 0; row < rows.size(); row++) {
            Track known = tracks.withId(rows.id(row));
            if (known != null) {
                knownSlots.add(known.slot);
            }
        }
        tracks.prefetch.forNeighbours(knownSlots);
    }

    private void learnFrom(Track ghost, boolean wasLive, boolean hasNewFix) {
        if (ghost.removal != null && ghost.removal.survivorId != 0) {
            tellOfSurvivor(ghost, ghost.removal);
        }
        if (ghost.isLive() && !wasLive) {
            alertTracksNear(ghost, ghost.timeMs);
        } else if (ghost.isSuppressed() && ghost.downtimeMs > Tuning.OUTAGE_MS) {
            alertTracksNear(ghost, clock.nowMs());
        }
        if (!ghost.isAtEase && !ghost.isFlying()) {
            // Its owner is weighing it against the ghosts of ours, which are renewed seldom while those rest.
            for (Track near : tracks.vicinity.of(ghost, WAKING_M)) {
                if (!near.isGhost() && near.restsUntilAwakeMs > 0) {
                    tracks.timers.wake(near);
                }
            }
        }
        if (tracks.detections.hasAny(ghost)) {
            tracks.radarCover.notePlotted(ghost);
        }
        if (ghost.hasIdentity()) {
            // A ship counts once for each fix, as one of ours does, however often its ghost is renewed.
            if (ghost.hits > 1 && hasNewFix) {
                tracks.radarCover.noteTransponder(ghost, tracks.detections.hasAny(ghost));
            }
            answerNamesake(ghost);
            Rivalry.noteGhost(ghost, tracks);
        }
    }

    private void tellOfSurvivor(Track ghost, Removal removal) {
        var asked = new Target(removal.survivorId, removal.survivorShard);
        Target found = tracks.heirs.follow(asked, territory.self());
        Track survivor = tracks.withId(found.id());
        if (survivor == null && found.shard() == territory.self()) {
            survivor = counterparts.survivorOf(ghost, removal);
            found = survivor == null || survivor.isGhost() ? found : new Target(survivor.id, territory.self());
        }
        boolean isOurs = survivor != null && !survivor.isGhost();
        if (survivor != null && isOurs) {
            write(survivor, ghost.ghostOf, ghost.custody.renewalAwakeMs - clock.awakeMs());
        }
        if ((isOurs || asked.shard() == territory.self()) && !found.equals(asked)) {
            messageFor(ghost.ghostOf).redirections.addAll(LongList.of(ghost.id, found.id(), found.shard()));
        }
    }

    private void redirect(@Nullable Track track, long survivorId, int shard) {
        if (track != null && !track.isGhost() && track.removal != null && track.removal.survivorId != 0) {
            track.removal.survivorId = survivorId;
            track.removal.survivorShard = shard;
            track.removal.checkedAwakeMs = clock.awakeMs();
            changes.touch(track);
        }
    }

    /** The ghost's owner may have shown it without knowing of ours. */
    private void alertTracksNear(Track ghost, long timeMs) {
        tracks.vicinity.of(ghost, timeMs, ALERT_M).forEach(tracks.timers::alert);
    }

    /** Shows a neighbour our track with the identity of one of its own, wherever the two are. */
    private void answerNamesake(Track ghost) {
        Track namesake = tracks.holders.namesake(ghost);
        if (namesake != null && !namesake.isGhost()) {
            tracks.timers.wake(namesake);
            if ((namesake.isLive() || namesake.bars(ghost)) && (!ghost.isLive() || ghost.hits == 1)) {
                write(namesake, ghost.ghostOf, ghost.custody.renewalAwakeMs - clock.awakeMs());
            }
        }
    }

    /** A fix that may be wild cannot wait for the next question to all shards, so those around are asked at once. */
    private void askAround(Track track) {
        if ((track.hits == 1 || !track.isLive()) && Inquiries.wasJustHeard(track, clock)) {
            for (int shard : borders.neighboursWithin(track, NAMESAKE_SEARCH_M)) {
                messageFor(shard).asked.add(track.identity);
            }
        }
    }

    /** A ship that shares its identity is shown much further than its reports can fall. */
    private int[] audienceOf(Track track) {
        // A ship at anchor has one fix for minutes. Once nobody has answered for it, it is like any other.
        boolean hasNamesake = track.isLive()
                && ((track.flags & TrackRows.FLAG_IDENTITY_CONFLICT) != 0
                        || (track.hits == 1 && tracks.holders.namesake(track) != null));

        int[] near = borders.neighboursOf(track);
        if (track.removal != null && track.removal.survivorId != 0) {
            int[] around = borders.neighboursWithin(track, NAMESAKE_SEARCH_M);
            int shard = track.removal.survivorShard;
            return shard == territory.self() || Ints.contains(around, shard)
                    ? around
                    : Ints.concat(around, new int[] {shard});
        }
        return hasNamesake && track.timeMs - track.transponder.heardMs < Inquiries.JUST_HEARD_MS
                ? borders.neighboursWithin(track, NAMESAKE_SEARCH_M)
                : near;
    }

    private void send(Track track, int[] audience, long restMs) {
        for (int neighbour : track.custody.shownTo) {
            if (!Ints.contains(audience, neighbour)) {
                messageFor(neighbour).withdrawn.add(track.id);
            }
        }
        long renewalMs = track.isLive() ? restMs : Math.max(restMs, HIDDEN_RENEWAL_MS);
        for (int neighbour : audience) {
            write(track, neighbour, renewalMs);
        }
        track.custody.shownTo = audience;
        track.custody.renewalAwakeMs = clock.awakeMs() + renewalMs;
    }

    private void write(Track track, int neighbour, long renewalMs) {
        Message message = messageFor(neighbour);
        codec.write(track, message.rows, message.rows.add(track.id));
        message.renewals.putVarint(renewalMs);
    }

    private Message messageFor(int neighbour) {
        return messages.computeIfAbsent(neighbour, _ -> new Message());
    }

    private byte[] seal(Message message) {
        var out = new ByteWriter(256 * (message.rows.size() + 1)).putByte(FORMAT);
        out.putVarint(message.withdrawn.size());
        message.withdrawn.forEach(out::putLong);
        out.putVarint(message.redirections.size() / 3);
        message.redirections.forEach(out::putLong);
        out.putVarint(message.asked.size());
        message.asked.forEach(out::putLong);
        message.rows.writeWhole(out);
        out.putBytes(message.renewals.view());
        byte[] radars = {};
        if (clock.awakeMs() - message.radarsToldAwakeMs >= RADARS_MS) {
            message.radarsToldAwakeMs = clock.awakeMs();
            radars = tracks.sensors.writeRadars();
        }
        out.putLastBlob(radars);
        message.withdrawn.clear();
        message.redirections.clear();
        message.asked.clear();
        message.rows.clear();
        message.renewals.clear();
        return out.toBytes();
    }
}
