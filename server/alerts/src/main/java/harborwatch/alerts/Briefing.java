package harborwatch.alerts;

import harborwatch.alerts.Mail.Letter;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.IntSupplier;

/** The first shard tells each one that is added of the {@link Endings} from before. A row says how far it has got. */
record Briefing(int shard, Tables tables, Endings endings, Mail mail, IntSupplier shardCount) {
    private static final int TELLER = 0;
    private static final int ENDINGS_A_LETTER = 500;
    private static final TableRow.Key PROGRESS = new TableRow.Key(Table.BRIEFING, TELLER, 0);

    void read(Letter letter) {
        letter.oldEndings.forEach(endings::remember);
        for (int added = letter.shardsTold; shard == TELLER && added < shardCount.getAsInt(); added++) {
            mail.to(added).endings.addAll(letter.endings);
        }
    }

    /** Once in each step. */
    void goOn() {
        if (shard != TELLER || endings.isEmpty()) {
            return;
        }
        TableRow progress = tables.get(PROGRESS);
        if (progress == null) {
            note(Math.max(TELLER + 1, shardCount.getAsInt()), Long.MIN_VALUE);
            return;
        }
        var in = new ByteReader(progress.payload());
        int added = in.getVarintAsInt();
        if (added < shardCount.getAsInt() && !mail.waitsFor(added)) {
            tell(added, endings.identitiesFrom(in.getLong()).iterator());
        }
    }

    private void tell(int added, PrimitiveIterator.OfLong identities) {
        List<Ending> told = mail.to(added).oldEndings;
        while (identities.hasNext() && told.size() < ENDINGS_A_LETTER) {
            told.addAll(endings.of(identities.nextLong()));
        }
        if (identities.hasNext()) {
            note(added, identities.nextLong());
        } else {
            note(added + 1, Long.MIN_VALUE);
        }
    }

    private void note(int nextShard, long nextIdentity) {
        tables.put(TableRow.onShard(
                PROGRESS,
                shard,
                ByteWriter.bytesOf(out -> out.putVarint(nextShard).putLong(nextIdentity))));
    }
}
