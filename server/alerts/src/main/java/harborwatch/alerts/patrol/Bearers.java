package harborwatch.alerts.patrol;

import harborwatch.alerts.Table;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.Sections;
import harborwatch.model.Status;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Finds out whether rules judge a track with some identity on any shard, or did until lately. */
final class Bearers {
    /** A stray's track ends this long after its ship's at most, unless it lies at anchor. */
    private static final long LATELY_MS = 120_000;

    /** A shard that answers later may have forgotten the ship. */
    private static final long LONGEST_WAIT_MS = LATELY_MS;

    enum Answer {
        YES,
        NO,
        /** Some shard has been silent, and the others say no. */
        UNKNOWN
    }

    private record Inquiry(long sinceMs, Set<Integer> deniedBy, List<Consumer<Answer>> askers) {}

    private final int shard;
    private final Tables tables;
    private final Contacts contacts;
    /** The identities of the tracks that have ended in this step. */
    private final ByteWriter ended = new ByteWriter();

    private final Map<Long, Inquiry> inquiries = new LinkedHashMap<>();
    private final Map<Integer, LongSet> askedBy = new TreeMap<>();
    private long nowMs;

    Bearers(int shard, Tables tables, Contacts contacts) {
        this.shard = shard;
        this.tables = tables;
        this.contacts = contacts;
    }

    void beginStep(long stepMs) {
        nowMs = stepMs;
    }

    void noteEnded(Contact over) {
        if (over.pose.identity != Identity.NONE && isJudged(over)) {
            ended.putLong(over.pose.identity);
        }
    }

    /** Puts those that have ended into a row, under the step's time. */
    void save() {
        if (ended.size() > 0) {
            var key = new TableRow.Key(Table.ENDED_BEARERS, shard, nowMs);
            TableRow earlier = tables.get(key);
            if (earlier != null) {
                ended.putBytes(earlier.payload(), earlier.payload().length);
            }
            tables.put(TableRow.onShard(key, shard, ended.toBytes()));
            ended.clear();
        }
    }

    /** {@code onAnswer} is told whether any track has it. */
    void ask(long identity, Consumer<Answer> onAnswer) {
        inquiries
                .computeIfAbsent(identity, _ -> new Inquiry(nowMs, new HashSet<>(), new ArrayList<>()))
                .askers
                .add(onAnswer);
    }

    void read(int sender, Sections neighbourSummary) {
        for (ByteReader in = neighbourSummary.reader(NeighbourSummary.SOUGHT); in.remaining() > 0; ) {
            askedBy.computeIfAbsent(sender, _ -> new LongLinkedOpenHashSet()).add(in.getLong());
        }
        for (ByteReader in = neighbourSummary.reader(NeighbourSummary.BORNE); in.remaining() > 0; ) {
            long identity = in.getLong();
            Inquiry inquiry = inquiries.get(identity);
            if (in.getByte() != 0) {
                answer(identity, Answer.YES);
            } else if (inquiry != null) {
                inquiry.deniedBy.add(sender);
            }
        }
    }

    void makeRound(
            Supplier<TrackTable> committed,
            List<Integer> otherShards,
            IntFunction<NeighbourSummary> neighbourSummaryTo) {
        save();
        tables.rows(Table.ENDED_BEARERS).stream()
                .map(TableRow::key)
                .filter(key -> Math.abs(nowMs - key.part()) > LATELY_MS)
                .toList()
                .forEach(tables::delete);
        var sought = new LongOpenHashSet(inquiries.keySet());
        askedBy.values().forEach(sought::addAll);
        if (sought.isEmpty()) {
            return;
        }
        LongSet borne = borneOf(sought, committed.get().rows());
        askedBy.forEach((asker, identities) -> identities.forEach(identity ->
                neighbourSummaryTo.apply(asker).borne.putLong(identity).putByte(borne.contains(identity) ? 1 : 0)));
        askedBy.clear();
        new LinkedHashMap<>(inquiries).forEach((identity, inquiry) -> {
            if (borne.contains(identity.longValue())) {
                answer(identity, Answer.YES);
            } else if (inquiry.deniedBy.containsAll(otherShards)) {
                answer(identity, Answer.NO);
            } else if (Math.abs(nowMs - inquiry.sinceMs) > LONGEST_WAIT_MS) {
                answer(identity, Answer.UNKNOWN);
            } else {
                otherShards.forEach(
                        other -> neighbourSummaryTo.apply(other).sought.putLong(identity));
            }
        });
    }

    private LongSet borneOf(LongSet identities, TrackRows tracks) {
        var borne = new LongOpenHashSet();
        for (TableRow row : tables.rows(Table.ENDED_BEARERS)) {
            for (var in = new ByteReader(row.payload()); in.remaining() > 0; ) {
                long identity = in.getLong();
                if (identities.contains(identity)) {
                    borne.add(identity);
                }
            }
        }
        for (int row = 0; row < tracks.size(); row++) {
            if (identities.contains(tracks.identity(row))) {
                Contact contact = contacts.find(tracks.id(row));
                if (tracks.status(row) == Status.LIVE || (contact != null && isJudged(contact))) {
                    borne.add(tracks.identity(row));
                }
            }
        }
        return borne;
    }

    private static boolean isJudged(Contact contact) {
        return contact.whereabouts.lastJudged() != null;
    }

    private void answer(long identity, Answer answer) {
        Inquiry inquiry = inquiries.remove(identity);
        if (inquiry != null) {
            inquiry.askers.forEach(asker -> asker.accept(answer));
        }
    }
}
