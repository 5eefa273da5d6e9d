package harborwatch.alerts;

import com.google.common.collect.Comparators;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Sections;
import harborwatch.model.TypedIdentity;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCodec;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Priority;
import harborwatch.model.alert.QueryCodec;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Signal;
import harborwatch.model.alert.TroubleWords;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** An alert, with all that is needed to decide on it and that no reader sees. */
final class Case {
    /** No report is saved from further ahead. */
    private static final long MOST_AHEAD_MS = 10_000;

    private static final int MOST_MENTIONS = 8;
    private static final int MOST_ABSORBED = 16;

    private static final int TIMES = 1;
    private static final int NAMES = 2;
    private static final int WITNESSES = 3;
    private static final int CANCELLED = 4;
    private static final int HELD = 5;
    private static final int RULE = 6;
    private static final int NOTES = Sections.FIRST_OPTIONAL;
    private static final int TRACE = NOTES + 1;
    private static final int CANCELLATION_SAID = NOTES + 2;
    private static final int MENTION = NOTES + 3;
    private static final int GIST = NOTES + 4;
    private static final int SHELVED_IN = NOTES + 5;
    private static final int RESTORED = NOTES + 6;
    private static final int ABSORBED = NOTES + 7;
    private static final int CALL_BY_LABEL = NOTES + 8;
    private static final int OWN_CALL = NOTES + 9;
    private static final int UNPLACED_CALL = NOTES + 10;
    private static final int NOTE_ORIGINS = NOTES + 11;
    private static final int CALLS_FROM_ELSEWHERE = NOTES + 12;
    private static final int MADE = NOTES + 13;
    private static final int GRAVITY = NOTES + 14;
    private static final int SOUGHT_TRACK = NOTES + 15;
    private static final int WITHSTOOD = NOTES + 16;
    private static final int MERGED_AWAY = NOTES + 17;

    static final Comparator<Case> OLDEST_FIRST = Comparator.comparing((Case one) -> one.published == null)
            .thenComparingLong(one -> one.alert.raisedMs)
            .thenComparingLong(one -> one.alert.id);

    final AlertDraft alert;
    final Notes notes;
    final Trace trace;
    final Gist gist = new Gist();
    final Witnesses witnesses = new Witnesses();
    final CallsFromElsewhere elsewhere = new CallsFromElsewhere();
    final MadeCalls made = new MadeCalls();

    /** That of the call whose words it shows. */
    int wordsGravity;

    @Nullable
    SoughtTrack sought;

    /** A supervisor has merged the track that its officer chose. That goes on hidden, and may be shown again on any shard. */
    boolean wasMergedAway;

    /** The time, by its sensor's clock, of the last cancellation that would have ended it but for an officer or a namesake. */
    long withstoodMs;

    /** The last version that was published. */
    @Nullable
    Alert published;

    /** Until then it is not published, since an alert for the same call is on its way here. */
    long heldUntilMs;

    /** The track that it is anchored to, or 0. The alert goes on naming one that has ended. */
    long track;

    /** The token or the sensor whose room it takes. */
    String source = "";

    // The identities that it was called under, that its craft sends, and that a supervisor has given that.
    long calledAs = Identity.NONE;
    long sends = Identity.NONE;
    long given = Identity.NONE;

    /** When the newest of its calls was made, and when it was last signalled. */
    long saidMs;

    long heardMs;

    /** When it was cancelled, or 0; the sensor that said so; and the time by that one's clock. */
    long cancelledMs;

    String cancelledBy = "";
    long cancellationSaidMs;

    /** The oldest first. They are no calls, so they do not count among the times of those, and may outlast their cancellation. */
    final List<Signal> mentions = new ArrayList<>(0);

    /** A call that shares the alert with its craft's own only because a supervisor has taken that craft for the caller. */
    @Nullable
    Signal callByLabel;

    /** Beside that, when its craft made its own newest call. */
    long ownSaidMs;

    /** And the gravest kind of its craft's own calls. */
    Emergency ownEmergency = Emergency.NONE;

    /** One of its calls gave no position. */
    boolean hasUnplacedCall;

    /** By each alert that was merged into it, its own version then. */
    private final SequencedMap<Long, Long> absorbed = new LinkedHashMap<>(0);

    /** The last version in which an officer began or ended a shelving, or a merge ended it. */
    long shelvedIn;

    /** The key of the rule that raised it, an edition that has that rule, and the track that it was raised on. */
    long rule;

    long edition;
    long raisedOn;

    /** It came closed from a backup, which may be of many more shards. */
    boolean wasRestoredClosed;

    Case(AlertDraft alert) {
        this.alert = alert;
        notes = new Notes(alert);
        trace = new Trace(this);
        gist.add(alert.emergency, alert.text);
    }

    boolean isOpen() {
        return alert.closed == null;
    }

    boolean isActive() {
        return isOpen() && alert.isActive;
    }

    /** Nobody has cancelled or closed it, and no later alert has taken its place. */
    boolean stands() {
        return alert.on == Cause.DISTRESS && isOpen() && (alert.isActive || alert.isLost);
    }

    /** Its track ended after a long silence. A ship that has its identity now, and does not signal, is more likely a namesake. */
    boolean isGivenUp() {
        return alert.isLost && alert.isStale;
    }

    /** Gives it a track, or a new one if it had lost its own. */
    void placeOn(long found) {
        track = found;
        trace.isByIdentityAlone &= !made.names(found);
        sought = null;
        alert.lastSeen = null;
        alert.isActive = cancelledMs == 0;
        alert.isLost = false;
    }

    /** For a track that was never its craft's. */
    void leaveTrack() {
        track = 0;
        alert.track = 0;
        wasMergedAway = false;
        sends = Identity.NONE;
        given = Identity.NONE;
        trace.disownTrack();
    }

    /** It stands for the calls that had no room. */
    boolean isStorm() {
        return alert.count > 0;
    }

    boolean isCall() {
        return alert.emergency != Emergency.NONE;
    }

    /** An officer has entered one of its calls. Nothing repeats such a call, and only a person ends it. */
    boolean isOfficers() {
        return made.hasOfficers();
    }

    /** Neither a track nor an identity says yet whose it is. */
    boolean isKnownOnlyByKey() {
        return stands() && track == 0 && alert.track == 0 && (calledAs == Identity.NONE || sought != null);
    }

    /** A nameless casualty answers to {@link Identity#NONE}, and so to whatever is near, unless it is an officer's. */
    boolean answersTo(long identity) {
        return bears(identity) && (identity != Identity.NONE || !isOfficers());
    }

    private boolean bears(long identity) {
        return alert.on == Cause.DISTRESS
                && !isStorm()
                && (identity == calledAs || (identity != Identity.NONE && (identity == sends || identity == given)));
    }

    long[] identities() {
        return LongStream.of(calledAs, sends, given)
                .filter(this::bears)
                .filter(identity -> identity != Identity.NONE || !isOfficers() || made.hasSensors())
                .distinct()
                .toArray();
    }

    /** A supervisor has given its craft another identity than the one that it sends. */
    boolean isLabelled() {
        return given != sends;
    }

    /** A supervisor may be wrong, so an identity that has not called is not among these. */
    private long[] callers() {
        if (callByLabel != null) {
            return LongStream.concat(LongStream.of(identities()), LongStream.of(callByLabel.identityKey()))
                    .distinct()
                    .toArray();
        }
        return LongStream.of(identities())
                .filter(identity -> identity == calledAs || !isLabelled())
                .toArray();
    }

    /** What its cancellation or its close covers, under each caller's identity. One that was merged goes on in another. */
    List<Ending> endings(Fleet fleet) {
        if (alert.into != 0 || (isOpen() && cancelledMs == 0)) {
            return List.of();
        }
        var all = new ArrayList<Ending>();
        Sighting craft = trace.last(fleet);
        var shown = new Ending.Shown(isCall(), gist, witnesses);
        for (long identity : callers()) {
            if (cancelledMs != 0) {
                all.add(new Ending(
                        identity, craft, cancelledBy, cancellationSaidMs, cancelledMs, cancelledMs, shown, List.of()));
                continue;
            }
            all.add(closeOf(identity, craft, saidMs, shown));
            if (!mentions.isEmpty()) {
                Signal lastMention = mentions.getLast();
                var words = new Ending.Shown(false, gist, new Witnesses());
                words.witnesses().add(lastMention, lastMention.latestMs());
                all.add(closeOf(identity, craft, lastMention.madeMs(), words));
            }
        }
        return List.copyOf(all);
    }

    /** The close of each of its officers' calls, which is filed under that call's key. */
    List<Ending> closesByKey(Fleet fleet) {
        if (isOpen() || alert.into != 0) {
            return List.of();
        }
        var shown = new Ending.Shown(isCall(), gist, witnesses);
        return made.officersKeys().stream()
                .map(key -> closeOf(key, trace.last(fleet), saidMs, shown))
                .toList();
    }

    private Ending closeOf(long identity, Sighting craft, long lastMs, Ending.Shown shown) {
        return new Ending(
                identity,
                craft,
                "",
                lastMs + 1,
                lastMs + 1,
                Objects.requireNonNull(alert.closed).timeMs(),
                shown,
                made.keys());
    }

    /** True for a time that the cluster's clock has since gone back from. */
    static boolean isAhead(long timeMs, long nowMs) {
        return timeMs > nowMs + MOST_AHEAD_MS;
    }

    /** A word that is heard now follows the calls which a wrong clock has dated. */
    void putBefore(long wordMs, long nowMs) {
        if (isAhead(saidMs, nowMs) && !isAhead(wordMs, nowMs)) {
            saidMs = wordMs - 1;
            witnesses.clear();
        }
    }

    /** From its first call on, only calls count in its times. */
    void becomeCall() {
        saidMs = 0;
        witnesses.clear();
    }

    void keepMention(Signal mention) {
        mentions.removeIf(one -> Objects.equals(one.text(), mention.text()) && one.saidMs() < mention.saidMs());
        if (mentions.stream().noneMatch(one -> Objects.equals(one.text(), mention.text()))) {
            mentions.add(mention);
            mentions.sort(Comparator.comparingLong(Signal::saidMs));
        }
        if (mentions.size() > MOST_MENTIONS) {
            mentions.remove(
                    Collections.min(mentions.subList(0, MOST_MENTIONS), Comparator.comparing(Signal::priority)));
        }
    }

    /** Keeps the newest, and a call before any mention. */
    void noteCallByLabel(Signal call) {
        if (callByLabel == null) {
            outdateActions();
        }
        callByLabel = callByLabel == null
                ? call
                : Comparators.max(
                        callByLabel,
                        call,
                        Comparator.comparing((Signal one) -> one.type() == Signal.Type.CALL)
                                .thenComparingLong(Signal::madeMs));
    }

    /** When its craft's own newest call was made, if it has one. */
    long lastOwnCallMs() {
        return callByLabel == null ? saidMs : ownSaidMs;
    }

    Emergency gravestOwnCall() {
        return callByLabel == null ? alert.emergency : ownEmergency;
    }

    /** For a case that another alert stands for. */
    void standDown(String why, long nowMs) {
        alert.isActive = false;
        alert.isLost = false;
        notes.remark(why, nowMs);
    }

    void noteAbsorbed(Case younger) {
        absorbed.put(younger.alert.id, alert.version + 1);
        if (absorbed.size() > MOST_ABSORBED) {
            var _ = absorbed.pollFirstEntry();
        }
    }

    /** An officer who acts on a merged alert knows of nothing that came after the merge. */
    long versionThatAbsorbed(long merged) {
        return absorbed.getOrDefault(merged, 0L);
    }

    /** What would raise it anew, if nothing ties it to that craft but a supervisor's correction. Else null. */
    @Nullable
    Signal asCallByLabelOf(Craft craft, Fleet fleet) {
        String identity = Callers.labelOf(craft, calledAs, fleet);
        return (identity == null || !trace.isByIdentityAlone || callByLabel != null) ? null : asSignalOf(identity);
    }

    /** Its fresh calls that another bearer of that craft's identity may as well have made. */
    List<Signal> callsOfANamesakeOf(Craft craft, Fleet fleet, long nowMs) {
        if (!isCall()
                || nowMs - heardMs >= Casualties.HOLD_MS
                || alert.doubt != null
                || calledAs != craft.shownIdentity()
                || craft.identity() == null) {
            return List.of();
        }
        if (trace.isByIdentityAlone && trace.statedPlace() == null) {
            return List.of(asSignalOf(craft.identity()));
        }
        // With no other calls, the whole alert goes to such a namesake: see Search.
        return stands() && trace.isOnlyNear(fleet) ? List.of() : elsewhere.all();
    }

    private Signal asSignalOf(String identity) {
        return made.officers().stream()
                .filter(call -> call.track() == 0 && identity.equals(call.identity()))
                .filter(call -> isCall() == (call.type() == Signal.Type.CALL))
                .max(Comparator.comparingInt(Gravity::ofWords))
                .orElseGet(() -> new Signal(
                        isCall() ? Signal.Type.CALL : Signal.Type.MENTION,
                        alert.emergency,
                        Objects.requireNonNullElse(alert.sensor, source),
                        identity,
                        saidMs,
                        saidMs,
                        trace.statedPlace(),
                        alert.text));
    }

    /**
     * For a call that has been quoted, before it raises the priority. Readers take the sensor for the one whose words are shown,
     * and know by it whether an officer gave the place.
     */
    void credit(@Nullable String sensor, Priority priority, @Nullable String words) {
        boolean isOfficers = Signal.isOfficer(sensor);
        int rise = priority.compareTo(alert.priority);
        boolean leads = isOfficers == Signal.isOfficer(alert.sensor)
                ? isOfficers && words != null && words.equals(alert.text) && rise >= 0
                : rise > 0 || (isOfficers && rise == 0);
        alert.sensor = leads ? sensor : alert.sensor;
    }

    boolean quote(Signal signal, long nowMs) {
        return quote(signal.sensor(), signal.text(), Gravity.ofWords(signal), nowMs);
    }

    /** Shows the words of its gravest call, and notes the others. Returns false if they are not new. */
    boolean quote(@Nullable String sensor, @Nullable String words, int gravity, long nowMs) {
        if (words == null || gist.includes(words)) {
            return false;
        }
        gist.add(Emergency.NONE, words);
        String before = alert.text;
        if (before != null && gravity <= wordsGravity) {
            return notes.remark("%s heard: %s".formatted(sensor, words), nowMs);
        }
        if (before != null) {
            notes.remark("%s heard earlier: %s".formatted(alert.sensor, before), nowMs);
        }
        alert.text = words;
        wordsGravity = gravity;
        return true;
    }

    /** Only a fresh emergency stays quiet for new words, and only for those that tell of no trouble. */
    void soundForWords(@Nullable String words, long nowMs) {
        if (!isCall() || alert.isStale || alert.shelved != null || (words != null && TroubleWords.areIn(words))) {
            escalate(alert.priority, nowMs);
        }
    }

    void raiseTo(Priority priority, long nowMs) {
        if (priority.compareTo(alert.priority) > 0) {
            escalate(priority, nowMs);
        }
    }

    /** The gravest kind stays, since most calls are sent only once. Each other kind is noted, and sounds the first time. */
    void signal(Emergency emergency, long nowMs) {
        if (Gravity.graverOf(alert.emergency, emergency) != alert.emergency) {
            show(emergency, nowMs);
            escalate(Priority.EMERGENCY, nowMs);
        } else if (!gist.includes(emergency)) {
            notes.remarkOnKind("is also " + emergency.label(), nowMs);
            // The alert's emergency is the same, so an earlier version may still be acted on.
            sound(nowMs);
        }
        gist.add(emergency, null);
    }

    void show(Emergency emergency, long nowMs) {
        if (isCall() && emergency != alert.emergency) {
            notes.remarkOnKind(
                    "has changed from %s to %s".formatted(alert.emergency.label(), emergency.label()), nowMs);
        }
        alert.emergency = emergency;
    }

    void escalate(Priority priority, long nowMs) {
        alert.priority = priority;
        soundAgain(nowMs);
    }

    /** An acknowledgement does not cover what its officer could not know. It stays on record as a note. */
    void soundAgain(long nowMs) {
        outdateActions();
        sound(nowMs);
    }

    private void sound(long nowMs) {
        alert.shelved = null;
        if (alert.acknowledged != null) {
            notes.addRemark("This has changed since %s acknowledged it.".formatted(alert.acknowledged.by()), nowMs);
            alert.acknowledged = null;
        }
    }

    /** Officers who have seen only an earlier version must look again. */
    private void outdateActions() {
        alert.escalatedIn = published == null ? 0 : published.version() + 1;
    }

    byte[] encode() {
        var out = new ByteWriter();
        if (!alert.notes.isEmpty()) {
            out.putSection(NOTES, notes::write);
        }
        if (notes.haveOrigins()) {
            out.putSection(NOTE_ORIGINS, notes::writeOrigins);
        }
        if (shelvedIn != 0) {
            out.putSection(SHELVED_IN, body -> body.putVarint(shelvedIn));
        }
        if (wasRestoredClosed) {
            out.putSection(RESTORED, body -> body.putByte(1));
        }
        if (alert.on.isRule()) {
            return out.putSection(
                            RULE, body -> body.putLong(rule).putVarint(edition).putVarint(raisedOn))
                    .toBytes();
        }
        out.putSection(TIMES, times -> {
            times.putLong(saidMs).putLong(heardMs);
            // Releases up to 0.13.0 expect the kind before this one, and when that changed.
            times.putLong(0).putByte(Emergency.NONE.ordinal());
        });
        out.putSection(
                NAMES,
                names ->
                        names.putString(source).putLong(calledAs).putLong(sends).putLong(given));
        out.putSection(WITNESSES, witnesses::write);
        if (cancelledMs != 0) {
            out.putSection(CANCELLED, body -> body.putLong(cancelledMs).putString(cancelledBy));
            out.putSection(CANCELLATION_SAID, body -> body.putLong(cancellationSaidMs));
        }
        out.putSection(GIST, gist::write);
        out.putSection(TRACE, trace::write);
        out.putSection(MADE, made::write);
        out.putSection(GRAVITY, body -> body.putByte(wordsGravity).putByte(trace.gravity));
        if (sought != null) {
            out.putSection(SOUGHT_TRACK, sought::write);
        }
        if (wasMergedAway) {
            out.putSection(MERGED_AWAY, body -> body.putByte(1));
        }
        if (withstoodMs != 0) {
            out.putSection(WITHSTOOD, body -> body.putLong(withstoodMs));
        }
        if (!mentions.isEmpty()) {
            out.putSection(MENTION, body -> mentions.forEach(one -> body.putBlob(QueryCodec.encode(one))));
        }
        if (!absorbed.isEmpty()) {
            out.putSection(
                    ABSORBED,
                    body -> absorbed.forEach((id, version) -> body.putVarint(id).putVarint(version)));
        }
        if (callByLabel != null) {
            byte[] call = QueryCodec.encode(callByLabel);
            out.putSection(CALL_BY_LABEL, body -> body.putBlob(call));
            out.putSection(OWN_CALL, body -> body.putLong(ownSaidMs).putByte(ownEmergency.ordinal()));
        }
        if (!elsewhere.isEmpty()) {
            out.putSection(CALLS_FROM_ELSEWHERE, elsewhere::write);
        }
        if (hasUnplacedCall) {
            out.putSection(UNPLACED_CALL, body -> body.putByte(1));
        }
        if (published == null) {
            out.putSection(HELD, body -> body.putLong(heldUntilMs).putBlob(AlertCodec.encode(alert.toAlert())));
        }
        return out.toBytes();
    }

    static boolean isHeld(byte[] encoded) {
        return sectionsOf(encoded).has(HELD);
    }

    private static Sections sectionsOf(byte[] encoded) {
        return Sections.read("an alert's case", new ByteReader(encoded), RULE);
    }

    /** Releases up to 0.13.0 kept an identity as it was spelt, and its craft must still be able to cancel. */
    private long inOneForm(long key) {
        return alert.identity != null && key == Identity.keyOf(alert.identity)
                ? TypedIdentity.keyInOneForm(key, alert.identity)
                : key;
    }

    static Case decode(byte[] bytes, @Nullable Alert published) {
        Sections sections = sectionsOf(bytes);
        ByteReader held = sections.reader(HELD);
        long heldUntilMs = published == null ? held.getLong() : 0;
        var found = new Case((published == null ? AlertCodec.decode(held.getBlob()) : published).draft());
        found.published = published;
        found.heldUntilMs = heldUntilMs;
        found.notes.read(sections.reader(NOTES));
        found.notes.readOrigins(sections.reader(NOTE_ORIGINS));
        found.shelvedIn = sections.has(SHELVED_IN) ? sections.reader(SHELVED_IN).getVarint() : 0;

        found.wasRestoredClosed = sections.has(RESTORED);
        if (sections.has(RULE)) {
            ByteReader raisedBy = sections.reader(RULE);
            found.rule = raisedBy.getLong();
            found.edition = raisedBy.getVarint();
            found.raisedOn = raisedBy.getVarint();
            return found;
        }
        ByteReader times = sections.reader(TIMES);
        found.saidMs = times.getLong();
        found.heardMs = times.getLong();

        ByteReader names = sections.reader(NAMES);
        found.source = names.getString();
        found.calledAs = found.inOneForm(names.getLong());
        found.sends = found.inOneForm(names.getLong());
        found.given = found.inOneForm(names.getLong());

        found.witnesses.read(sections.reader(WITNESSES));
        if (sections.has(CANCELLED)) {
            ByteReader cancelled = sections.reader(CANCELLED);
            found.cancelledMs = cancelled.getLong();
            found.cancelledBy = cancelled.getString();
            found.cancellationSaidMs = sections.has(CANCELLATION_SAID)
                    ? sections.reader(CANCELLATION_SAID).getLong()
                    : found.cancelledMs;
        }
        if (sections.has(GIST)) {
            found.gist.read(sections.reader(GIST));
        }
        if (sections.has(TRACE)) {
            found.trace.read(sections.reader(TRACE));
        }
        for (ByteReader in = sections.reader(MENTION); in.remaining() > 0; ) {
            found.mentions.add(QueryCodec.decodeSignal(in.getBlob()));
        }
        for (ByteReader in = sections.reader(ABSORBED); in.remaining() > 0; ) {
            found.absorbed.put(in.getVarint(), in.getVarint());
        }
        if (sections.has(CALL_BY_LABEL)) {
            found.callByLabel =
                    QueryCodec.decodeSignal(sections.reader(CALL_BY_LABEL).getBlob());
            ByteReader own = sections.reader(OWN_CALL);
            found.ownSaidMs = own.remaining() > 0 ? own.getLong() : found.saidMs;
            found.ownEmergency =
                    own.remaining() > 0 ? AlertCodec.oneOf(Emergency.values(), own) : found.alert.emergency;
        }
        found.elsewhere.read(sections.reader(CALLS_FROM_ELSEWHERE));
        found.hasUnplacedCall = sections.has(UNPLACED_CALL);
        if (sections.has(MADE)) {
            found.made.read(sections.reader(MADE));
            ByteReader gravity = sections.reader(GRAVITY);
            found.wordsGravity = gravity.getByte();
            found.trace.gravity = gravity.getByte();
        } else {
            found.guessCalls();
        }
        found.sought = sections.has(SOUGHT_TRACK) ? SoughtTrack.read(sections.reader(SOUGHT_TRACK)) : null;
        found.wasMergedAway = sections.has(MERGED_AWAY);
        found.withstoodMs = sections.has(WITHSTOOD) ? sections.reader(WITHSTOOD).getLong() : 0;
        return found;
    }

    /** Releases up to 0.14.0 keep no calls. What the alert shows stands for each officer's, and its id for those of sensors. */
    void guessCalls() {
        witnesses.sensors().forEach(sensor -> guessCall(sensor, witnesses.lastOf(sensor)));
        wordsGravity = Gravity.ofWords(alert.priority, alert.emergency, isOfficers());
        trace.gravity = Gravity.ofPlace(alert.priority, alert.emergency, isOfficers());
    }

    void guessCall(String sensor, long dateMs) {
        if (!Signal.isOfficer(sensor) || (alert.identity == null && alert.place == null)) {
            made.addHeard(alert.id);
            return;
        }
        made.add(new Signal(
                isCall() ? Signal.Type.CALL : Signal.Type.MENTION,
                alert.emergency,
                sensor,
                alert.identity,
                dateMs,
                dateMs,
                alert.identity == null ? alert.place : trace.statedPlace(),
                alert.text,
                alert.identity == null ? alert.track : 0));
    }
}
