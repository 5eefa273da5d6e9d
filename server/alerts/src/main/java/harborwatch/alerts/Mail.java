package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Sections;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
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
    private static final int MOST_CANCELLATIONS = 500;

    /** The identities whose craft the sender seeks, and those of the receiver's that it has found. */
    static final class Letter {
        private static final int CANCELLATIONS = 1;
        private static final int SOUGHT = 2;
        private static final int FOUND = 3;

        final int from;
        final List<Cancellation> cancellations = new ArrayList<>();
        final Set<Long> sought = new LinkedHashSet<>();
        final Set<Long> found = new LinkedHashSet<>();

        private Letter(int from) {
            this.from = from;
        }

        private byte[] encode() {
            var out = new ByteWriter();
            List<Cancellation> newest =
                    cancellations.subList(Math.max(0, cancellations.size() - MOST_CANCELLATIONS), cancellations.size());
            out.putSection(CANCELLATIONS, body -> newest.forEach(one -> one.write(body)));
            out.putSection(SOUGHT, body -> sought.forEach(body::putLong));
            out.putSection(FOUND, body -> found.forEach(body::putLong));
            return out.toBytes();
        }

        private static Letter decode(int from, byte[] bytes) {
            var letter = new Letter(from);
            Sections sections = Sections.read("a letter between shards' alerts", new ByteReader(bytes), FOUND);
            for (ByteReader in = sections.reader(CANCELLATIONS); in.remaining() > 0; ) {
                letter.cancellations.add(Cancellation.read(in));
            }
            readAll(sections.reader(SOUGHT), letter.sought);
            readAll(sections.reader(FOUND), letter.found);
            return letter;
        }

        private static void readAll(ByteReader in, Set<Long> into) {
            while (in.remaining() > 0) {
                into.add(in.getLong());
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
        for (int receiver = 0; receiver < shardCount.getAsInt(); receiver++) {
            if (receiver != shard) {
                letters.add(to(receiver));
            }
        }
        return letters;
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
