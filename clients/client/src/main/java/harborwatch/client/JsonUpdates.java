package harborwatch.client;

import harborwatch.model.Condition;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Lineage;
import harborwatch.model.NavStatus;
import harborwatch.model.Sources;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame.Updates;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/** Reads update lines into the form that the binary stream has. */
final class JsonUpdates {
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .build();

    private final JsonParser in;
    private final Lineage applied = new Lineage();

    private JsonUpdates(JsonParser in) {
        this.in = in;
    }

    static List<Updates> parse(byte[] lines) {
        var updates = new ArrayList<Updates>();
        try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), lines)) {
            var reader = new JsonUpdates(in);
            while (in.nextToken() != null) {
                Line line = reader.readLine();
                if (line.status != null) {
                    line.addTo(groupFor(line, updates), line.status, reader.applied);
                }
            }
        }
        return updates;
    }

    private static Updates groupFor(Line line, List<Updates> groups) {
        long committedEpoch = line.committedEpoch == 0 ? line.epoch : line.committedEpoch;
        if (groups.isEmpty()
                || groups.getLast().shard() != line.shard
                || groups.getLast().epoch() != line.epoch
                || groups.getLast().committedEpoch() != committedEpoch) {
            groups.add(new Updates(line.shard, line.epoch, new TrackRows(), new Lineage(), committedEpoch));
        }
        return groups.getLast();
    }

    private Line readLine() {
        var line = new Line();
        applied.clear();
        for (String name = in.nextName(); name != null; name = in.nextName()) {
            in.nextToken();
            switch (name) {
                case "track" -> line.id = TrackRows.parseId(in.getString());
                case "version" -> line.version = in.getLongValue();
                case "status" -> line.status = Status.valueOf(constant());
                case "into" -> line.into = TrackRows.parseId(in.getString());
                case "time" -> line.time = in.getLongValue();
                case "lat" -> line.latE7 = Degrees.toE7(in.getDoubleValue());
                case "lon" -> line.lonE7 = Degrees.toE7(in.getDoubleValue());
                case "alt_m" -> line.altM = in.getFloatValue();
                case "speed_mps" -> line.speedMps = in.getDoubleValue();
                case "course_deg" -> line.courseDeg = in.getDoubleValue();
                case "err_m" -> line.errM = in.getFloatValue();
                case "kind" -> line.kind = Kind.valueOf(constant());
                case "identity" -> line.identity = in.getString();
                case "heading_deg" -> line.condition = Condition.withHeading(line.condition, in.getIntValue());
                case "nav_status" -> line.condition = Condition.with(line.condition, NavStatus.valueOf(constant()));
                case "emergency" -> line.condition = Condition.with(line.condition, Emergency.valueOf(constant()));
                case "unconfirmed" -> line.flags |= in.getBooleanValue() ? TrackRows.FLAG_UNCONFIRMED : 0;
                case "identity_corrected" -> line.flags |= in.getBooleanValue() ? TrackRows.FLAG_IDENTITY_CORRECTED : 0;
                case "coasting" -> line.flags |= in.getBooleanValue() ? TrackRows.FLAG_COASTING : 0;
                case "identity_conflict" -> line.flags |= in.getBooleanValue() ? TrackRows.FLAG_IDENTITY_CONFLICT : 0;
                case "formerly" -> line.formerly = in.getString();
                case "heard" -> line.heardMs = in.getLongValue();
                case "seen" -> line.seenMs = in.getLongValue();
                case "parted" -> line.isParted = in.getBooleanValue();
                case "shard" -> line.shard = in.getIntValue();
                case "epoch" -> line.epoch = in.getLongValue();
                case "committed_epoch" -> line.committedEpoch = in.getLongValue();
                case "applied" -> readApplied();
                default -> in.skipChildren();
            }
        }
        return line;
    }

    private String constant() {
        return in.getString().toUpperCase(Locale.ROOT);
    }

    private void readApplied() {
        for (String sensor = in.nextName(); sensor != null; sensor = in.nextName()) {
            in.nextToken();
            while (in.nextToken() != JsonToken.END_ARRAY) {
                applied.add(0, sensor, in.getLongValue());
            }
        }
    }

    private static final class Line {
        @Nullable
        Status status;

        @Nullable
        String identity;

        Kind kind = Kind.UNKNOWN;
        long id;
        long version;
        long into;
        long time;
        long heardMs = Sources.NEVER;
        long seenMs = Sources.NEVER;
        boolean isParted;

        @Nullable
        String formerly;

        long epoch;
        long committedEpoch;
        int shard;
        int flags;
        char condition;
        int latE7;
        int lonE7;
        float altM = Float.NaN;
        float errM = Float.NaN;
        double speedMps = Double.NaN;
        double courseDeg;

        void addTo(Updates group, Status knownStatus, Lineage applied) {
            TrackRows rows = group.tracks();
            int row = rows.add(id);
            rows.setHead(row, version, knownStatus, kind, flags);
            rows.setMergedInto(row, into);
            rows.setPosition(row, time, latE7, lonE7, errM, altM);
            rows.setCondition(row, condition);
            Sources.set(rows, row, heardMs, seenMs, isParted);
            if (formerly != null) {
                boolean isIdentity = formerly.contains(":");
                rows.setFormerly(row, isIdentity ? Identity.keyOf(formerly) : TrackRows.parseId(formerly), isIdentity);
            }
            double course = Math.toRadians(courseDeg);
            rows.setVelocity(row, (float) (speedMps * Math.sin(course)), (float) (speedMps * Math.cos(course)));
            if (identity != null) {
                long key = Identity.keyOf(identity);
                rows.setIdentity(row, key, Identity.needsText(key) ? identity : null);
            }
            for (int entry = 0; entry < applied.size(); entry++) {
                group.lineage().add(row, applied.sensor(entry), applied.seq(entry));
            }
        }
    }
}
