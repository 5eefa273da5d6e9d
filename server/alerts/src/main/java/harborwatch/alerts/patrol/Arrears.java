package harborwatch.alerts.patrol;

import harborwatch.alerts.Table;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TrackTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A worker that has waited too long for confirmed zones judges by those that it has. This keeps the ways that it judges so, and holds
 * them against the missing rules alone when those come.
 */
final class Arrears {
    private static final int MOST_TRACKS = 100_000;

    /** Of the row with the version of the rules that have judged the ways, and the time of their newest. No track has this id. */
    private static final TableRow.Key JUDGED_BY = new TableRow.Key(Table.ARREARS, 0, 0);

    private final int shard;
    private final Tables tables;
    private final Ways ways;
    private final Alerter alerter;
    private final Budget budget;
    private final SequencedMap<Long, Contact> byTrack = new LinkedHashMap<>();
    private @Nullable Edition lacking;
    private long newestRuleMs;
    private @Nullable Edition missed;

    /** The first that this worker has judged a kept way by. Without one, no entry of a list is known to be missed. */
    private @Nullable Rulebook oldestBook;

    Arrears(int shard, Tables tables, Alerter alerter, Budget budget) {
        this.shard = shard;
        this.tables = tables;
        this.alerter = alerter;
        this.budget = budget;
        ways = Ways.onShard(shard, tables);
        var _ = ways.load(
                tables.rows(Table.ARREARS).stream()
                        .filter(row -> !row.key().equals(JUDGED_BY))
                        .toList(),
                track -> byTrack.computeIfAbsent(track, Contact::new));
    }

    boolean isEmpty() {
        return byTrack.isEmpty();
    }

    /** Takes each update once it has been judged, before the next way begins there. */
    void note(Contact judged) {
        if (lacking == null || (byTrack.size() >= MOST_TRACKS && !byTrack.containsKey(judged.pose.track))) {
            return;
        }
        oldestBook = oldestBook == null ? lacking.book() : oldestBook;
        Contact copy = byTrack.computeIfAbsent(judged.pose.track, Contact::new);
        if (copy.way.isEmpty()) {
            copy.whereabouts.beginAt(judged.whereabouts.lastJudged());
        }
        tables.put(TableRow.onShard(
                JUDGED_BY,
                shard,
                new ByteWriter(2 * Long.BYTES)
                        .putLong(lacking.version())
                        .putLong(newestRuleMs)
                        .toBytes()));
        ways.add(copy, judged.pose);
        budget.write(Ways.BYTES_OF_A_ROW);
    }

    /**
     * Call it before the step's updates are judged. It leaves them no budget until it is done.
     *
     * @param carryOn takes a track's holds, unless the track has gone
     */
    void step(Edition edition, boolean isUpToDate, long nowMs, Predicate<Contact> carryOn) {
        if (!isUpToDate && !edition.equals(lacking)) {
            newestRuleMs = edition.book().newestRuleMs();
        }
        lacking = isUpToDate ? null : edition;
        TableRow judgedBy = isUpToDate && !isEmpty() ? tables.get(JUDGED_BY) : null;
        if (judgedBy == null) {
            missed = null;
            return;
        }
        if (missed == null) {
            Rulebook listedBy = oldestBook == null ? edition.book() : oldestBook;
            var in = new ByteReader(judgedBy.payload());
            var _ = in.getLong();
            // 0.13.0 wrote no time.
            long hadUntilMs = in.remaining() > 0 ? in.getLong() : Long.MAX_VALUE;
            missed = new Edition(edition.book().partAfter(hadUntilMs, listedBy), edition.version());
        }
        Judge judge = judgeBy(missed, nowMs);
        while (!isEmpty() && !budget.isSpent()) {
            Contact copy = byTrack.firstEntry().getValue();
            int judged = 0;
            for (Pose update : Ways.of(copy)) {
                copy.pose.set(update);
                budget.write(Ways.BYTES_OF_A_ROW);
                if (!judge.judge(copy)) {
                    break;
                }
                judged++;
            }
            ways.advance(copy, judged);
            if (copy.way.isEmpty()) {
                byTrack.remove(copy.pose.track);
            }
            if (!carryOn.test(copy)) {
                alerter.lose(copy.pose.track);
            }
        }
        if (isEmpty()) {
            tables.delete(JUDGED_BY);
            oldestBook = null;
            missed = null;
        }
    }

    /** It changes none of the shard's rows, but for alerts. */
    private Judge judgeBy(Edition rules, long nowMs) {
        var scratch = new Tables(List.of());
        var contacts = new Contacts(scratch, TrackTable::new, budget);
        var holds = new Holds(contacts, alerter, rules::version, budget);
        var transponders = new Transponders(
                holds, contacts, new Receivers(shard, scratch), new Replies(IntStream::empty, () -> nowMs));
        var judge = new Judge(holds, transponders, alerter, budget, new Quota(alerter), _ -> {});
        judge.beginStep(rules, nowMs);
        return judge;
    }
}
