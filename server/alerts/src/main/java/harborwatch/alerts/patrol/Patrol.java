package harborwatch.alerts.patrol;

import harborwatch.alerts.Pledge;
import harborwatch.alerts.Table;
import harborwatch.alerts.patrol.Alerter.Occurrence;
import harborwatch.alerts.patrol.Holds.Truth;
import harborwatch.alerts.patrol.Whereabouts.Bearing;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.alerts.rules.Schedule;
import harborwatch.model.ByteReader;
import harborwatch.model.Identity;
import harborwatch.model.Sections;
import harborwatch.model.Status;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Cause;
import java.util.Arrays;
import java.util.List;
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

    private final int shard;
    private final Tables tables;
    private final Beat beat;
    private final Alerter alerter;
    private final Contacts contacts;
    private final Holds holds;
    private final Conduct conduct;
    private final Receivers receivers;
    private final Transponders transponders;
    private final Replies replies;
    private final SortedMap<Integer, byte[]> received = new TreeMap<>();
    private final SortedMap<Integer, Bulletin> unsent = new TreeMap<>();

    /** Null unless a rule is about pairs. */
    private @Nullable Pairs pairs;

    private Edition edition = Edition.BLANK;
    private long nowMs;
    private long roundMs;

    public Patrol(int shard, Tables tables, Beat beat, Alerter alerter) {
        this.shard = shard;
        this.tables = tables;
        this.beat = beat;
        this.alerter = alerter;
        contacts = new Contacts(tables, beat.committed());
        holds = new Holds(contacts, alerter, this::edition);
        conduct = new Conduct(holds);
        receivers = new Receivers(shard, tables);
        replies = new Replies(this::otherShards, () -> nowMs);
        transponders = new Transponders(holds, contacts, receivers, replies);
        contacts.load(tables.rows(Table.CONTACTS));
    }

    /** The one that the last step judged by. */
    public long edition() {
        return edition.version();
    }

    /** Tracks from another shard, as that last judged them. Call it once their rows are in the tables. */
    public void noteArriving(TrackRows tracks) {
        for (int row = 0; row < tracks.size() && !beat.editions().get().book().isEmpty(); row++) {
            if (tracks.isOnScreen(row)) {
                var _ = contacts.add(tracks.id(row), tracks, row);
            }
        }
    }

    public void noteReleased(long[] tracks) {
        Arrays.stream(tracks).forEach(contacts::release);
    }

    /** For an active alert that has come to a track here, which may know nothing of it. */
    public void noteRaised(Occurrence occurrence, long inEdition, long raisedMs) {
        var hold = new Hold(occurrence.rule(), occurrence.other(), inEdition);
        hold.isRaised = true;
        hold.isArmed = true;
        hold.sinceMs = raisedMs;
        var _ = holds.adopt(contacts.of(occurrence.track()), hold);
    }

    public void receive(int sender, byte[] bulletin) {
        received.put(sender, bulletin);
    }

    /** Hands over what other shards are to {@link #receive}. */
    public void post(ObjIntConsumer<byte[]> sender) {
        unsent.forEach((receiver, bulletin) -> {
            byte[] bytes = bulletin.encode();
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
        contacts.load(tables.arrived());
        if (!book.has(Cause.COLLISION) && !book.has(Cause.MEET)) {
            pairs = null;
        } else if (pairs == null) {
            pairs = new Pairs(shard, contacts, holds, beat.cells());
            enlistTheSilent(track -> isFirst || heirs.isHere(track));
        }
        if (!book.isEmpty() || !contacts.all().isEmpty()) {
            judge(changes, heirs);
        }
        if (book.has(Cause.DARK)) {
            transponders.listen(observations);
        }
        received.forEach(this::read);
        received.clear();
        boolean isRoundDue = Math.abs(nowMs - roundMs) >= ROUND_MS;
        if (isRoundDue || !book.equals(before)) {
            dropWhatIsRepealed(!book.equals(before));
        }
        if (isRoundDue) {
            makeRound();
        }
        contacts.save();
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
        for (int row = 0; row < changes.size(); row++) {
            if (changes.status(row) == Status.LIVE) {
                judgeLive(contacts.of(changes.id(row)), changes, row);
            } else if (changes.status(row) == Status.TENTATIVE && changes.wasEverShown(row)) {
                followUnconfirmed(contacts.find(changes.id(row)), changes, row);
            }
        }
    }

    /** Its alerts follow by themselves. */
    private void bequeath(Contact over, Heirs heirs) {
        long next = heirs.of(over.pose.track);
        contacts.delete(over);
        if (heirs.isHere(next)) {
            Contact heir = contacts.of(next);
            heir.former = over.pose.track;
            heir.receiver = heir.receiver == null ? over.receiver : heir.receiver;
            heir.whereabouts.carryOn(over.whereabouts);
            for (Hold hold : over.holds) {
                // A live survivor has been judged on its own way, and may have left or crossed already.
                if (hold.shape == 0 || !heir.pose.isLive) {
                    var _ = holds.adopt(heir, hold);
                }
            }
            contacts.touch(heir);
        } else if (next == 0 && pairs != null) {
            pairs.noteEnded(over.pose.track);
        }
    }

    private void judgeLive(Contact contact, TrackRows rows, int row) {
        Pose pose = contact.pose;
        Rulebook book = edition.book();
        boolean isRenamed = pose.identity != rows.identity(row);
        if (isRenamed || pose.kind != rows.kind(row)) {
            contact.whereabouts.unsettle();
        }
        pose.set(rows, row);
        if (isRenamed && !contact.holds.isEmpty()) {
            dropWhatIsRepealed(contact);
            alerter.describe(pose);
        }
        if (!contact.whereabouts.isSettledUnder(book)) {
            judgeByZones(contact, rows, row);
        }
        contact.whereabouts.noteJudged();
        for (Rule rule : book.listing(pose.identity)) {
            holds.follow(contact, rule, null, rule.schedule().holdsAt(nowMs) ? Truth.YES : Truth.NO, pose.timeMs, 0);
        }
    }

    private void judgeByZones(Contact contact, TrackRows rows, int row) {
        Bearing[] bearings = contact.whereabouts.takeBearings(edition.book(), contact.holds);
        for (Bearing bearing : bearings) {
            if (!bearing.isSettled) {
                for (Rule rule : bearing.isAway() && contact.holds.isEmpty() ? List.<Rule>of() : bearing.zone.rules()) {
                    apply(rule, contact, bearing, rows, row);
                }
                bearing.isSettled = Settling.isSettled(contact, bearing);
            }
        }
        contact.whereabouts.settle();
    }

    private void apply(Rule rule, Contact contact, Bearing bearing, TrackRows rows, int row) {
        if (rule.isAboutPairs()) {
            return;
        }
        if (!contact.pose.isSubjectTo(rule, nowMs)) {
            holds.drop(contact, contact.hold(rule.key(), 0), false);
            return;
        }
        switch (rule.on()) {
            case ENTER -> conduct.enter(contact, rule, bearing);
            case EXIT -> conduct.exit(contact, rule, bearing);
            case CROSS -> conduct.cross(contact, rule, bearing);
            case DWELL -> conduct.dwell(contact, rule, bearing);
            case LOITER -> conduct.loiter(contact, rule, bearing);
            case DRAG -> conduct.drag(contact, rule, bearing, edition.book());
            case DARK -> transponders.dark(contact, rule, bearing, rows, row);
            case SPOOF -> transponders.spoof(contact, rule, bearing, rows, row);
            default -> throw new IllegalStateException("a zone has a rule on " + rule.on());
        }
    }

    /** A track that is no longer live raises nothing, but it can still leave. */
    private void followUnconfirmed(@Nullable Contact contact, TrackRows rows, int row) {
        if (contact == null) {
            return;
        }
        contact.pose.set(rows, row);
        for (Bearing bearing : contact.whereabouts.takeBearings(edition.book(), contact.holds)) {
            for (Rule rule : bearing.isClearlyOutside() ? bearing.zone.rules() : List.<Rule>of()) {
                if (rule.on() == Cause.ENTER || rule.on() == Cause.DWELL || rule.on() == Cause.LOITER) {
                    Hold hold = contact.hold(rule.key(), 0);
                    if (hold != null) {
                        holds.drop(contact, hold, false);
                        // Or its way out would count as a passage.
                        contact.whereabouts.noteJudged();
                    }
                }
            }
        }
    }

    private void dropWhatIsRepealed(boolean isNewBook) {
        for (Contact contact : contacts.all()) {
            if (isNewBook || contact.mayLapse) {
                dropWhatIsRepealed(contact);
            }
        }
        if (edition.book().isEmpty() && edition.version() >= Pledge.of(shard, tables)) {
            contacts.all().stream()
                    .filter(contact -> contact.holds.isEmpty())
                    .toList()
                    .forEach(contacts::delete);
        }
    }

    private void dropWhatIsRepealed(Contact contact) {
        Rulebook book = edition.book();
        contact.mayLapse = false;
        for (int i = contact.holds.size() - 1; i >= 0; i--) {
            Hold hold = contact.holds.get(i);
            Rule rule = book.rule(hold.rule);
            boolean isRepealed = rule == null
                    ? hold.edition <= edition.version()
                    : !rule.schedule().holdsAt(nowMs)
                            || (rule.on() == Cause.LISTED
                                    && contact.pose.identity != Identity.NONE
                                    && !book.listing(contact.pose.identity).contains(rule));
            contact.mayLapse |= rule == null
                    || rule.on() == Cause.LISTED
                    || !rule.schedule().equals(Schedule.ALWAYS);
            if (isRepealed) {
                holds.drop(contact, hold, false);
            }
        }
    }

    private void makeRound() {
        roundMs = nowMs;
        if (pairs != null) {
            pairs.sweep(edition.book(), nowMs, this::bulletinTo);
        }
        List<String> questions = receivers.takeQuestions();
        if (!questions.isEmpty()) {
            otherShards().forEach(other -> questions.forEach(bulletinTo(other).questions::putString));
        }
        receivers.trim(nowMs);
    }

    private IntStream otherShards() {
        return beat.cells().get().owners().filter(other -> other != shard);
    }

    private void read(int sender, byte[] bytes) {
        Sections bulletin = Bulletin.decode(bytes);
        if (pairs != null) {
            pairs.read(sender, bulletin, nowMs);
        }
        for (ByteReader in = bulletin.reader(Bulletin.QUESTIONS); in.remaining() > 0; ) {
            receivers.write(in.getString(), bulletinTo(sender).reception);
            bulletinTo(sender).isAnswer = true;
        }
        if (bulletin.reader(Bulletin.RECEIPT).remaining() > 0) {
            replies.note(sender);
        }
        receivers.read(bulletin.reader(Bulletin.RECEPTION));
    }

    private Bulletin bulletinTo(int receiver) {
        return unsent.computeIfAbsent(receiver, _ -> new Bulletin());
    }
}
