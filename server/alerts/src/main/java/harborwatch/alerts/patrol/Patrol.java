package harborwatch.alerts.patrol;

import harborwatch.alerts.AppliedRuleVersion;
import harborwatch.alerts.Table;
import harborwatch.alerts.patrol.Alerter.Occurrence;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.model.ByteReader;
import harborwatch.model.Identity;
import harborwatch.model.Sections;
import harborwatch.model.Status;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Cause;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges one shard's tracks by the zones and watch lists, a record at a time. What it must remember is rows on the tracks, so an
 * occurrence begins once, whichever worker or shard has the track. Deterministic and single-threaded. With no rules it reads no track.
 */
public final class Patrol {
    private static final long ROUND_MS = 1_000;
    /** A node gets them in seconds. If it still has not, they may be lost with the controller's state, and the others must hold: see {@link Arrears}. */
    private static final long LONGEST_WAIT_FOR_RULES_MS = 120_000;

    private final int shard;
    private final Tables tables;
    private final Beat beat;
    private final Contacts contacts;
    private final Holds holds;
    private final Judge judge;
    private final Docket docket;
    private final EndedWays endedWays;
    private final Bearers bearers;
    private final Arrears arrears;
    private final Budget budget = new Budget();
    private final Quota quota;
    private final Receivers receivers;
    private final Transponders transponders;
    private final Replies replies;
    private final SortedMap<Integer, byte[]> received = new TreeMap<>();
    private final SortedMap<Integer, NeighbourSummary> unsent = new TreeMap<>();

    /** The contacts whose holds have yet to be checked against the book and the clock. */
    private final SequencedSet<Contact> unchecked = new LinkedHashSet<>();

    /** Null unless a rule is about pairs. */
    private @Nullable Pairs pairs;

    private Edition edition = Edition.BLANK;
    private long nowMs;
    private long roundMs;
    private long firstMs;

    public Patrol(int shard, Tables tables, Beat beat, Alerter alerter) {
        this.shard = shard;
        this.tables = tables;
        this.beat = beat;
        contacts = new Contacts(tables, beat.committed(), budget);
        holds = new Holds(contacts, alerter, this::edition, budget);
        receivers = new Receivers(shard, tables);
        replies = new Replies(this::otherShards, () -> nowMs);
        transponders = new Transponders(holds, contacts, receivers, replies);
        quota = new Quota(alerter);
        arrears = new Arrears(shard, tables, alerter, budget);
        judge = new Judge(holds, transponders, alerter, budget, quota, arrears::note);
        Ways ways = Ways.onTracks(tables);
        endedWays = new EndedWays(shard, tables, contacts, ways);
        bearers = new Bearers(shard, tables, contacts);
        docket = new Docket(contacts, ways, endedWays, bearers, judge, budget, alerter);
        contacts.load(tables.copyOf(Table.CONTACTS));
    }

    /** The one that the last step judged by. */
    public long edition() {
        return edition.version();
    }

    /** Whether that has all that the shard has confirmed. */
    public boolean isUpToDate() {
        return isUpToDate(edition);
    }

    /** Tracks from another shard, as that last judged them. Call it once their rows are in the tables. */
    public void noteArriving(TrackRows tracks) {
        Edition newest = beat.editions().get();
        boolean hasRules = !newest.book().isEmpty() || !isUpToDate(newest);
        for (int row = 0; row < tracks.size() && hasRules; row++) {
            if (tracks.wasEverShown(row)) {
                var _ = contacts.add(tracks.id(row), tracks, row);
            }
        }
    }

    public void noteReleased(long[] tracks) {
        Arrays.stream(tracks).forEach(contacts::release);
    }

    /** For an active alert that has come to a track here, which may know nothing of it. */
    public void noteRaised(Occurrence occurrence, long inEdition, long raisedMs, @Nullable String identity) {
        var hold = new Hold(occurrence.rule(), occurrence.other(), inEdition);
        hold.isRaised = true;
        hold.isArmed = true;
        hold.isStandIn = true;
        hold.parties = new Parties(identity == null ? Identity.NONE : Pose.listedKeyOf(identity), Identity.NONE, false);
        hold.sinceMs = raisedMs;
        var _ = holds.adopt(contacts.of(occurrence.track()), hold);
    }

    public void receive(int sender, byte[] neighbourSummary) {
        received.put(sender, neighbourSummary);
    }

    /** Hands over what other shards are to {@link #receive}. */
    public void post(ObjIntConsumer<byte[]> sender) {
        unsent.forEach((receiver, neighbourSummary) -> {
            byte[] bytes = neighbourSummary.encode();
            if (bytes.length > 0) {
                sender.accept(bytes, receiver);
            }
        });
        unsent.clear();
    }

    /** Call it once the tables have followed the step's tracks. */
    public void step(TrackRows changes, TrackedObservations observations, Heirs heirs, long stepMs) {
        boolean isFirst = nowMs == 0;
        nowMs = stepMs;
        Rulebook before = edition.book();
        edition = beat.editions().get();
        Rulebook book = edition.book();
        firstMs = isFirst ? nowMs : firstMs;
        boolean isRoundDue = Math.abs(nowMs - roundMs) >= ROUND_MS;
        boolean awaitsRules = Math.abs(nowMs - firstMs) < LONGEST_WAIT_FOR_RULES_MS && !isUpToDate(edition);
        judge.beginStep(edition, nowMs);
        transponders.beginStep(heirs.fleet());
        bearers.beginStep(nowMs);
        if (isFirst) {
            docket.loadEnded();
            Table.RETIRED.forEach(table -> List.copyOf(tables.rows(table)).forEach(row -> tables.delete(row.key())));
        }
        contacts.load(tables.arrived());
        docket.load(isFirst ? tables.copyOf(Table.WAYS) : tables.arrived());
        if (!book.has(Cause.COLLISION) && !book.has(Cause.MEET)) {
            pairs = null;
        } else if (pairs == null) {
            pairs = new Pairs(shard, contacts, holds, beat.cells(), budget, quota);
            enlistTheSilent(track -> isFirst || heirs.isHere(track));
        }
        budget.renew(awaitsRules ? 0 : Budget.OF_A_TASK);
        arrears.step(edition, isUpToDate(edition), nowMs, late -> carryOn(late, heirs));
        if (!isUpToDate(edition) || !book.isEmpty() || !contacts.all().isEmpty()) {
            judge(changes, heirs);
        }
        if (isRoundDue) {
            bearers.makeRound(beat.committed(), otherShards().boxed().toList(), this::neighbourSummaryTo);
            docket.catchUp();
        }
        if (book.has(Cause.DARK)) {
            transponders.listen(observations);
        }
        received.forEach(this::read);
        received.clear();

        if (isRoundDue || !book.equals(before)) {
            listUnchecked(!book.equals(before));
        }
        dropWhatIsRepealed();
        if (isRoundDue) {
            makeRound();
        }
        if (pairs != null) {
            pairs.step(book, nowMs, isRoundDue, this::neighbourSummaryTo);
        }
        contacts.save();
        endedWays.save();
        bearers.save();
    }

    /** True while updates wait for a step with room. */
    boolean isBehind() {
        return !docket.isEmpty();
    }

    /** Gives a track what late rules hold of it. False if it has ended or left. */
    private boolean carryOn(Contact judgedLate, Heirs heirs) {
        long track = judgedLate.pose.track;
        boolean isHere = heirs.of(track) == track && heirs.isHere(track);
        for (Hold hold : isHere ? judgedLate.holds : List.<Hold>of()) {
            var _ = holds.adopt(contacts.of(track), hold);
        }
        return isHere;
    }

    private boolean isUpToDate(Edition some) {
        return some.version() >= AppliedRuleVersion.of(shard, tables);
    }

    /** A ship at anchor can be rammed between its reports. Records that are not yet committed may have ended some. */
    private void enlistTheSilent(LongPredicate isStillHere) {
        TrackRows known = beat.committed().get().rows();
        for (int row = 0; row < known.size(); row++) {
            if (known.status(row) == Status.LIVE && isStillHere.test(known.id(row))) {
                var _ = contacts.of(known.id(row));
            }
        }
    }

    private void judge(TrackRows changes, Heirs heirs) {
        // A survivor first gets what the merged track had, or it would raise the same again.
        for (int row = 0; row < changes.size(); row++) {
            Contact over = changes.status(row).isFinal() ? contacts.find(changes.id(row)) : null;
            if (over != null) {
                bequeath(over, heirs);
            }
        }
        docket.catchUp();
        var shown = new IntArrayList(changes.size());
        for (int row = 0; row < changes.size(); row++) {
            if (!changes.status(row).isFinal() && changes.wasEverShown(row)) {
                shown.add(row);
            }
        }
        for (int i = 0; i < shown.size(); i++) {
            if (i % Contacts.FETCHED_AT_ONCE == 0) {
                contacts.fetch(changes, shown, i);
            }
            docket.take(changes, shown.getInt(i));
        }
        docket.catchUp();
    }

    /** Its alerts follow by themselves. */
    private void bequeath(Contact over, Heirs heirs) {
        long next = heirs.of(over.pose.track);
        if (heirs.isHere(next)) {
            contacts.delete(over);
            Contact heir = contacts.of(next);
            heir.former = over.pose.track;
            heir.receiver = heir.receiver == null ? over.receiver : heir.receiver;
            docket.bequeath(over, heir);
            for (Hold hold : over.holds) {
                // A live survivor has been judged on its own way, and may have left or crossed already.
                if (hold.shape == 0 || !heir.pose.isLive) {
                    var _ = holds.adopt(heir, hold);
                }
            }
            contacts.touch(heir);
            return;
        }
        docket.close(over, next != 0);
        if (next == 0 && pairs != null) {
            pairs.noteEnded(over.pose.track);
        }
    }

    private void listUnchecked(boolean isNewBook) {
        for (Contact contact : contacts.all()) {
            if ((isNewBook || contact.mayLapse) && !contact.holds.isEmpty()) {
                unchecked.add(contact);
            }
        }
        if (edition.book().isEmpty() && isUpToDate(edition)) {
            for (Contact contact : List.copyOf(contacts.all())) {
                if (contact.holds.isEmpty()) {
                    docket.close(contact, true);
                }
            }
        }
    }

    private void dropWhatIsRepealed() {
        budget.renew(Budget.OF_A_TASK);
        while (!unchecked.isEmpty() && !budget.isSpent()) {
            Contact contact = unchecked.removeFirst();
            if (contacts.has(contact) && !judge.dropWhatIsRepealed(contact)) {
                unchecked.add(contact);
            }
        }
    }

    private void makeRound() {
        roundMs = nowMs;
        quota.count(contacts.all());
        List<String> questions = receivers.takeQuestions();
        if (!questions.isEmpty()) {
            otherShards().forEach(other -> questions.forEach(neighbourSummaryTo(other).questions::putString));
        }
        receivers.trim(nowMs);
    }

    private IntStream otherShards() {
        return beat.cells().get().owners().filter(other -> other != shard);
    }

    private void read(int sender, byte[] bytes) {
        Sections neighbourSummary = NeighbourSummary.decode(bytes);
        if (pairs != null) {
            pairs.read(sender, neighbourSummary, nowMs);
        }
        for (ByteReader in = neighbourSummary.reader(NeighbourSummary.QUESTIONS); in.remaining() > 0; ) {
            receivers.write(in.getString(), neighbourSummaryTo(sender).reception);
            neighbourSummaryTo(sender).isAnswer = true;
        }
        if (neighbourSummary.reader(NeighbourSummary.RECEIPT).remaining() > 0) {
            replies.note(sender);
        }
        receivers.read(neighbourSummary.reader(NeighbourSummary.RECEPTION));
        bearers.read(sender, neighbourSummary);
    }

    private NeighbourSummary neighbourSummaryTo(int receiver) {
        return unsent.computeIfAbsent(receiver, _ -> new NeighbourSummary());
    }
}
