package harborwatch.alerts;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Sections;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.alert.QueryCodec;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Signal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/**
 * What the shards' alerts tell each other. A letter is a row that is anchored to its receiver, so it arrives exactly once. While
 * that shard cannot be reached the letter stays here, and takes in what is written later.
 */
final class Mail {
    /** One that is left out ends no alert elsewhere, which errs on the safe side. */
    private static final int MOST_ENDINGS = 500;

    /** One that is left out only delays a namesake's alert for a moment. */
    private static final int MOST_SOUGHT_PLACES = 1_000;

    private static final int MOST_CALLS = 500;

    /** One that is left out may leave a call with two alerts. */
    private static final int MOST_KEYS = 20_000;

    /** A call for which the receiver may have another craft, and the craft that it has been taken for. */
    record MissedCall(Signal signal, String source, Sighting caller) {
        private void write(ByteWriter out) {
            caller.write(out.putBlob(QueryCodec.encode(signal)).putString(source));
        }

        private static MissedCall read(ByteReader in) {
            return new MissedCall(QueryCodec.decodeSignal(in.getBlob()), in.getString(), Sighting.read(in));
        }
    }

    /** The identities whose craft the sender seeks, and those of the receiver's that it has found. */
    static final class Letter {
        private static final int CANCELLATIONS = 1;
        private static final int SOUGHT = 2;
        private static final int FOUND = 3;
        private static final int OTHER_ENDINGS = Sections.FIRST_OPTIONAL;
        private static final int SOUGHT_PLACES = OTHER_ENDINGS + 1;
        private static final int FOUND_PLACES = OTHER_ENDINGS + 2;
        private static final int CALLS = OTHER_ENDINGS + 3;
        private static final int OLD_ENDINGS = OTHER_ENDINGS + 4;
        private static final int SHARDS_TOLD = OTHER_ENDINGS + 5;
        private static final int KEYS = OTHER_ENDINGS + 6;
        private static final int WANTED_KEYS = OTHER_ENDINGS + 7;
        private static final int TRACKLESS_KEYS = OTHER_ENDINGS + 8;
        private static final int DISPUTED = OTHER_ENDINGS + 9;
        private static final int HIDDEN = OTHER_ENDINGS + 10;
        private static final int SHOWN_AGAIN = OTHER_ENDINGS + 11;

        final int from;
        final List<Ending> endings = new ArrayList<>();
        final List<MissedCall> calls = new ArrayList<>();
        final Multimap<Long, Sighting> sought = LinkedHashMultimap.create();
        final Multimap<Long, Sighting> found = LinkedHashMultimap.create();

        /** The sender's calls that are known only by their keys, each with the track that it seeks, or 0. */
        final Map<Long, Long> keys = new LinkedHashMap<>();

        /** The receiver's calls whose alerts belong with the sender, and those whose tracks the sender lacks. */
        final Set<Long> wantedKeys = new LinkedHashSet<>();

        final Set<Long> tracklessKeys = new LinkedHashSet<>();

        /** By the keys of the sender's calls, the tracks that were merged away. And by the receiver's, those that show their craft again. */
        final Map<Long, Long> hidden = new LinkedHashMap<>();

        final Map<Long, Long> shownAgain = new LinkedHashMap<>();

        /** Cancellations that have ended an alert, though one of the sender's craft may have sent them. */
        final List<Ending> disputed = new ArrayList<>();

        /** Those from before the receiver was added. */
        final List<Ending> oldEndings = new ArrayList<>();

        /** Its sender may not have known of the shards from this one on. */
        int shardsTold = Integer.MAX_VALUE;

        private Letter(int from) {
            this.from = from;
        }

        /** In place of its earlier repeats. */
        void add(MissedCall call) {
            calls.removeIf(other -> Objects.equals(other.signal.identity(), call.signal.identity())
                    && other.signal.emergency() == call.signal.emergency()
                    && other.signal.madeMs() <= call.signal.madeMs()
                    && Objects.equals(other.signal.text(), call.signal.text())
                    && Objects.equals(other.signal.place(), call.signal.place()));
            calls.add(call);
            if (calls.size() > MOST_CALLS) {
                calls.removeFirst();
            }
        }

        private byte[] encode() {
            var out = new ByteWriter();
            out.putSection(CANCELLATIONS, body -> writeEndings(true, body));
            out.putSection(SOUGHT, body -> sought.keySet().forEach(body::putLong));
            out.putSection(FOUND, body -> found.keySet().forEach(body::putLong));
            out.putSection(OTHER_ENDINGS, body -> writeEndings(false, body));
            out.putSection(SOUGHT_PLACES, body -> writePlaces(sought, MOST_SOUGHT_PLACES, body));
            out.putSection(FOUND_PLACES, body -> writePlaces(found, found.size(), body));
            out.putSection(CALLS, body -> calls.forEach(call -> call.write(body)));
            out.putSection(OLD_ENDINGS, body -> oldEndings.forEach(one -> one.write(body)));
            out.putSection(SHARDS_TOLD, body -> body.putVarint(shardsTold));
            out.putSection(KEYS, body -> writeTracks(keys, body));
            out.putSection(HIDDEN, body -> writeTracks(hidden, body));
            out.putSection(SHOWN_AGAIN, body -> writeTracks(shownAgain, body));
            out.putSection(WANTED_KEYS, body -> wantedKeys.forEach(body::putLong));
            out.putSection(TRACKLESS_KEYS, body -> tracklessKeys.forEach(body::putLong));
            out.putSection(
                    DISPUTED, body -> disputed.stream().limit(MOST_ENDINGS).forEach(one -> one.write(body)));
            return out.toBytes();
        }

        private void writeEndings(boolean areNamedCancellations, ByteWriter out) {
            List<Ending> some = endings.stream()
                    .filter(one -> one.isNamedCancellation() == areNamedCancellations)
                    .toList();
            some.subList(Math.max(0, some.size() - MOST_ENDINGS), some.size()).forEach(one -> one.write(out));
        }

        private static void writePlaces(Multimap<Long, Sighting> craft, int most, ByteWriter out) {
            craft.entries().stream()
                    .filter(one -> one.getValue().place() != null)
                    .limit(most)
                    .forEach(one -> one.getValue().write(out.putLong(one.getKey())));
        }

        private static Letter decode(int from, byte[] bytes) {
            var letter = new Letter(from);
            Sections sections = Sections.read("a letter between shards' alerts", new ByteReader(bytes), FOUND);
            // The end of an alert comes first, since it tells whose call a cancellation has meant.
            letter.endings.addAll(Ending.readAll(sections.reader(OTHER_ENDINGS)));
            letter.endings.addAll(Ending.readAll(sections.reader(CANCELLATIONS)));
            readCraft(sections.reader(SOUGHT), sections.reader(SOUGHT_PLACES), letter.sought);
            readCraft(sections.reader(FOUND), sections.reader(FOUND_PLACES), letter.found);
            for (ByteReader in = sections.reader(CALLS); in.remaining() > 0; ) {
                letter.calls.add(MissedCall.read(in));
            }
            letter.oldEndings.addAll(Ending.readAll(sections.reader(OLD_ENDINGS)));
            if (sections.has(SHARDS_TOLD)) {
                letter.shardsTold = sections.reader(SHARDS_TOLD).getVarintAsInt();
            }
            readTracks(sections.reader(KEYS), letter.keys);
            readTracks(sections.reader(HIDDEN), letter.hidden);
            readTracks(sections.reader(SHOWN_AGAIN), letter.shownAgain);
            readKeys(sections.reader(WANTED_KEYS), letter.wantedKeys);
            readKeys(sections.reader(TRACKLESS_KEYS), letter.tracklessKeys);
            letter.disputed.addAll(Ending.readAll(sections.reader(DISPUTED)));
            return letter;
        }

        private static void writeTracks(Map<Long, Long> byKey, ByteWriter out) {
            byKey.entrySet().stream()
                    .skip(Math.max(0, byKey.size() - MOST_KEYS))
                    .forEach(one -> out.putLong(one.getKey()).putVarint(one.getValue()));
        }

        private static void readTracks(ByteReader in, Map<Long, Long> byKey) {
            while (in.remaining() > 0) {
                byKey.put(in.getLong(), in.getVarint());
            }
        }

        private static void readKeys(ByteReader in, Set<Long> into) {
            while (in.remaining() > 0) {
                into.add(in.getLong());
            }
        }

        private static void readCraft(ByteReader identities, ByteReader places, Multimap<Long, Sighting> into) {
            while (places.remaining() > 0) {
                into.put(places.getLong(), Sighting.read(places));
            }
            while (identities.remaining() > 0) {
                long identity = identities.getLong();
                if (!into.containsKey(identity)) {
                    into.put(identity, new Sighting(identity, 0, null, 0, Float.NaN, true));
                }
            }
        }
    }

    private final int shard;
    private final Tables tables;
    private final IntSupplier shardCount;
    private final SortedMap<Integer, Letter> drafts = new TreeMap<>();

    Mail(int shard, Tables tables, IntSupplier shardCount) {
        this.shard = shard;
        this.tables = tables;
        this.shardCount = shardCount;
    }

    Letter to(int receiver) {
        return drafts.computeIfAbsent(receiver, _ -> {
            TableRow unsent = tables.get(keyOf(receiver));
            return unsent == null ? new Letter(shard) : Letter.decode(shard, unsent.payload());
        });
    }

    List<Letter> toAll() {
        var letters = new ArrayList<Letter>();
        int shards = shardCount.getAsInt();
        for (int receiver = 0; receiver < shards; receiver++) {
            if (receiver != shard) {
                letters.add(to(receiver));
            }
        }
        letters.forEach(letter -> letter.shardsTold = Math.min(letter.shardsTold, shards));
        return letters;
    }

    boolean waitsFor(int receiver) {
        return tables.get(keyOf(receiver)) != null;
    }

    /** Two of one sender may come in a step, and the second then finds its key taken. */
    List<Letter> take() {
        var rows = new ArrayList<>(tables.rows(Table.MAIL));
        rows.addAll(tables.collided());
        rows.removeIf(row -> row.key().table() != Table.MAIL || row.key().part() != shard);
        rows.forEach(row -> tables.delete(row.key()));
        return rows.stream()
                .map(row -> Letter.decode((int) row.key().id(), row.payload()))
                .toList();
    }

    /** Ends the step. */
    void post() {
        drafts.forEach((receiver, letter) -> tables.put(TableRow.onShard(keyOf(receiver), receiver, letter.encode())));
        drafts.clear();
    }

    private TableRow.Key keyOf(int receiver) {
        return new TableRow.Key(Table.MAIL, shard, receiver);
    }
}
