package harborwatch.model.alert;

import static harborwatch.model.alert.AlertCodec.oneOf;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Emergency;
import harborwatch.model.Sections;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.DeadSensors;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertCommand.Restore;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The form that queries and findings take between nodes. */
public final class QueryCodec {
    // Of a query.
    private static final int MODE = 1;
    private static final int HEAR = 2;
    private static final int ACT = 3;
    private static final int RESTORE = 4;
    private static final int IDENTITY = 5;
    private static final int PLACE = 6;
    private static final int TEXT = 7;
    private static final int UNTIL = 8;
    private static final int DEAD_SENSORS = 9;
    private static final int HEED = 10;
    private static final int ARCHIVE_TROUBLE = 11;
    private static final int RECALL = 12;
    private static final int REMEMBER = 13;
    private static final int SAID = Sections.FIRST_OPTIONAL;
    // Releases up to 0.13.0 use the tag between these.
    private static final int SILENT_SHARDS = SAID + 2;
    private static final int VIA = SAID + 3;
    private static final int TRACK = SAID + 4;
    private static final int REASONS = SAID + 5;

    // Of a finding.
    private static final int HOLDING = 1;
    private static final int RESULT = 2;
    private static final int ALERT = 3;
    private static final int CRAFT = 4;
    private static final int RECALLED = 5;
    private static final int CASUALTIES = Sections.FIRST_OPTIONAL;
    private static final int HAS_ALARM = CASUALTIES + 1;

    private QueryCodec() {}

    public static byte[] encode(Query query) {
        var out = new ByteWriter();
        out.putSection(MODE, body -> body.putByte(query.mode().ordinal()));
        switch (query.command()) {
            case Hear(Signal signal, String sender, List<Integer> silentShards) -> {
                out.putSection(HEAR, body -> {
                    body.putByte(signal.type().ordinal())
                            .putByte(signal.emergency().ordinal());
                    body.putString(signal.sensor()).putLong(signal.madeMs()).putLong(signal.latestMs());
                    body.putString(sender);
                });
                out.putSection(SAID, body -> body.putLong(signal.saidMs()));
                if (!silentShards.isEmpty()) {
                    out.putSection(SILENT_SHARDS, body -> silentShards.forEach(body::putVarint));
                }
                if (signal.track() != 0) {
                    out.putSection(TRACK, body -> body.putVarint(signal.track()));
                }
                AlertCodec.putText(out, IDENTITY, signal.identity());
                AlertCodec.putPlace(out, PLACE, signal.place());
                AlertCodec.putText(out, TEXT, signal.text());
            }
            case Act act -> {
                out.putSection(ACT, body -> {
                    body.putByte(act.action().ordinal()).putVarint(act.alert());
                    body.putVarint(act.version()).putString(act.by());
                });
                AlertCodec.putText(out, TEXT, act.note());
                if (act.via() != 0) {
                    out.putSection(VIA, body -> body.putVarint(act.via()));
                }
                if (act.action() == Action.SHELVE) {
                    out.putSection(UNTIL, body -> body.putLong(act.untilMs()));
                }
            }
            case DeadSensors(var sensors, var reasons) -> {
                out.putSection(DEAD_SENSORS, body -> {
                    body.putVarint(sensors.size());
                    sensors.forEach((sensor, heardMs) -> body.putString(sensor).putLong(heardMs));
                });
                out.putSection(
                        REASONS,
                        body -> reasons.forEach(
                                (sensor, why) -> body.putString(sensor).putString(why)));
            }
            case AlertCommand.ArchiveTrouble(var problem) ->
                AlertCodec.putText(out.putSection(ARCHIVE_TROUBLE, body -> body.putByte(0)), TEXT, problem);
            case AlertCommand.Heed(long edition) -> out.putSection(HEED, body -> body.putVarint(edition));
            case Restore restore -> out.putSection(RESTORE, body -> body.putBlob(restore.encode()));
            case AlertCommand.Recall(boolean ofEndings, long fromId) ->
                out.putSection(RECALL, body -> body.putByte(ofEndings ? 1 : 0).putLong(fromId));
            case AlertCommand.Remember(byte[] endings) -> out.putSection(REMEMBER, body -> body.putBlob(endings));
        }
        return out.toBytes();
    }

    public static Query decodeQuery(byte[] bytes) {
        Sections sections = Sections.read("a command for the alerts", new ByteReader(bytes), REMEMBER);
        return new Query(commandIn(sections), oneOf(Query.Mode.values(), sections.reader(MODE)));
    }

    public static byte[] encode(Signal signal) {
        return encode(new Query(new Hear(signal, ""), Query.Mode.LOOK));
    }

    public static Signal decodeSignal(byte[] bytes) {
        return ((Hear) decodeQuery(bytes).command()).signal();
    }

    public static byte[] encode(Finding finding) {
        var out = new ByteWriter();
        out.putSection(HOLDING, body -> body.putByte(finding.holding().ordinal()));
        AlertOutcome outcome = finding.outcome();
        if (outcome != null) {
            Alert alert = outcome.alert();
            out.putSection(RESULT, body -> body.putByte(outcome.result().ordinal()));
            if (!outcome.recalled().isEmpty()) {
                out.putSection(
                        RECALLED,
                        body -> outcome.recalled()
                                .forEach(row -> body.putLong(row.id()).putBlob(row.payload())));
            }
            if (alert != null) {
                out.putSection(ALERT, body -> body.putBlob(AlertCodec.encode(alert)));
            }
        }
        out.putSection(CRAFT, body -> finding.craft().forEach(craft -> write(craft, body)));
        out.putSection(CASUALTIES, body -> finding.casualties().forEach(one -> one.write(body)));
        if (finding.hasAlarm()) {
            out.putSection(HAS_ALARM, body -> body.putByte(1));
        }
        return out.toBytes();
    }

    public static Finding decodeFinding(byte[] bytes) {
        Sections sections = Sections.read("an answer of the alerts", new ByteReader(bytes), RECALLED);
        Alert alert =
                sections.has(ALERT) ? AlertCodec.decode(sections.reader(ALERT).getBlob()) : null;
        var recalled = new ArrayList<Recalled>();
        for (ByteReader in = sections.reader(RECALLED); in.remaining() > 0; ) {
            recalled.add(new Recalled(in.getLong(), in.getBlob()));
        }
        AlertOutcome outcome = sections.has(RESULT)
                ? new AlertOutcome(oneOf(AlertOutcome.Result.values(), sections.reader(RESULT)), alert, recalled)
                : null;
        return new Finding(
                outcome,
                oneOf(Finding.Holding.values(), sections.reader(HOLDING)),
                readCraft(sections.reader(CRAFT)),
                Sighting.readAll(sections.reader(CASUALTIES)),
                sections.has(HAS_ALARM));
    }

    private static AlertCommand commandIn(Sections sections) {
        if (sections.has(RESTORE)) {
            return Restore.decode(sections.reader(RESTORE).getBlob());
        }
        if (sections.has(RECALL)) {
            ByteReader in = sections.reader(RECALL);
            return new AlertCommand.Recall(in.getByte() != 0, in.getLong());
        }
        if (sections.has(REMEMBER)) {
            return new AlertCommand.Remember(sections.reader(REMEMBER).getBlob());
        }
        if (sections.has(ARCHIVE_TROUBLE)) {
            return new AlertCommand.ArchiveTrouble(AlertCodec.text(sections, TEXT));
        }
        if (sections.has(HEED)) {
            return new AlertCommand.Heed(sections.reader(HEED).getVarint());
        }
        if (sections.has(DEAD_SENSORS)) {
            ByteReader in = sections.reader(DEAD_SENSORS);
            var sensors = new TreeMap<String, Long>();
            for (int left = in.getCount(); left > 0; left--) {
                sensors.put(in.getString(), in.getLong());
            }
            var reasons = new TreeMap<String, String>();
            for (ByteReader words = sections.reader(REASONS); words.remaining() > 0; ) {
                reasons.put(words.getString(), words.getString());
            }
            return new DeadSensors(sensors, reasons);
        }
        String text = AlertCodec.text(sections, TEXT);
        if (sections.has(ACT)) {
            ByteReader in = sections.reader(ACT);
            long untilMs = sections.has(UNTIL) ? sections.reader(UNTIL).getLong() : 0;
            long via = sections.has(VIA) ? sections.reader(VIA).getVarint() : 0;
            return new Act(
                    oneOf(Action.values(), in), in.getVarint(), in.getVarint(), in.getString(), text, untilMs, via);
        }
        ByteReader in = sections.reader(HEAR);
        Signal.Type type = oneOf(Signal.Type.values(), in);
        Emergency emergency = oneOf(Emergency.values(), in);
        String sensor = in.getString();
        long madeMs = in.getLong();
        var signal = new Signal(
                type,
                emergency,
                sensor,
                AlertCodec.text(sections, IDENTITY),
                sections.has(SAID) ? sections.reader(SAID).getLong() : madeMs,
                in.getLong(),
                AlertCodec.place(sections, PLACE),
                text,
                sections.has(TRACK) ? sections.reader(TRACK).getVarint() : 0);
        var silentShards = new ArrayList<Integer>();
        for (ByteReader shards = sections.reader(SILENT_SHARDS); shards.remaining() > 0; ) {
            silentShards.add(shards.getVarintAsInt());
        }
        return new Hear(signal, in.getString(), silentShards);
    }

    private static void write(Craft craft, ByteWriter out) {
        out.putVarint(craft.track()).putString(craft.identity() == null ? "" : craft.identity());
        out.putLong(craft.sentIdentity()).putByte(craft.emergency().ordinal());
        craft.place().write(out);
        out.putFloat(craft.speedMps()).putLong(craft.timeMs()).putLong(craft.namedMs());
        out.putByte(craft.isOnScreen() ? 1 : 0).putByte(craft.isOnlyCalled() ? 1 : 0);
        out.putVarint(craft.suppressedFor());
    }

    private static List<Craft> readCraft(ByteReader in) {
        var all = new ArrayList<Craft>();
        while (in.remaining() > 0) {
            long track = in.getVarint();
            String identity = in.getString();
            all.add(new Craft(
                    track,
                    identity.isEmpty() ? null : identity,
                    in.getLong(),
                    oneOf(Emergency.values(), in),
                    Place.read(in),
                    in.getFloat(),
                    in.getLong(),
                    in.getLong(),
                    in.getByte() != 0,
                    in.getByte() != 0,
                    in.getVarint()));
        }
        return all;
    }
}
