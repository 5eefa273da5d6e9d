package harborwatch.model;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.json.JsonFactory;

/** Reads the JSON update stream into the frames that the binary one has. Names and callsigns are skipped. */
public final class UpdateLines {
    private static final int MAX_ROWS = 4096;
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .build();

    private final JsonParser in;
    private final Deque<UpdateFrame> ready = new ArrayDeque<>();
    private UpdateFrame.@Nullable Updates open;

    public UpdateLines(InputStream stream) {
        in = JSON.createParser(ObjectReadContext.empty(), stream);
    }

    /** Blocks for the next frame. After the last line, or in the middle of one, it throws {@link EOFException}. */
    public UpdateFrame read() throws IOException {
        try {
            while (ready.isEmpty()) {
                if (in.nextToken() != null) {
                    add(new Line(in));
                } else if (open != null) {
                    closeUpdates();
                } else {
                    throw new EOFException("the update stream has ended");
                }
            }
            return ready.remove();
        } catch (JacksonIOException e) {
            throw e.getCause();
        } catch (UnexpectedEndOfInputException e) {
            throw new EOFException("the update stream ends in the middle of a line");
        } catch (JacksonException | IllegalArgumentException e) {
            throw new FormatException("an update line cannot be read: " + e.getMessage());
        }
    }

    private void add(Line line) {
        if (line.cursor != null) {
            closeUpdates();
            ready.add(new UpdateFrame.Cursor(line.cursor));
        } else if (line.track != null) {
            if (open == null
                    || open.shard() != line.shard
                    || open.epoch() != line.epoch
                    || open.tracks().size() == MAX_ROWS) {
                closeUpdates();
                open = new UpdateFrame.Updates(line.shard, line.epoch, new TrackRows(), new Lineage());
            }
            line.addTo(open, open.tracks().add(TrackRows.parseId(line.track)));
        }
    }

    private void closeUpdates() {
        if (open != null) {
            ready.add(open);
            open = null;
        }
    }

    private static final class Line {
        @Nullable
        String cursor;

        @Nullable
        String track;

        @Nullable
        String identity;

        @Nullable
        Lineage applied;

        Status status = Status.TENTATIVE;
        Kind kind = Kind.UNKNOWN;
        long version;
        long into;
        long time;
        long epoch;
        int shard;
        int flags;
        double lat;
        double lon;
        double speed = Double.NaN;
        double course;
        float error = Float.NaN;
        float altitude = Float.NaN;

        Line(JsonParser in) {
            for (String field = in.nextName(); field != null; field = in.nextName()) {
                in.nextToken();
                readField(in, field);
            }
        }

        void addTo(UpdateFrame.Updates updates, int row) {
            TrackRows rows = updates.tracks();
            rows.setHead(row, version, status, kind, flags);
            rows.setPosition(row, time, Degrees.toE7(lat), Degrees.toE7(lon), error, altitude);
            double bearing = Math.toRadians(course);
            rows.setVelocity(row, (float) (speed * Math.sin(bearing)), (float) (speed * Math.cos(bearing)));
            rows.setMergedInto(row, into);
            if (identity != null) {
                long key = Identity.keyOf(identity);
                rows.setIdentity(row, key, Identity.needsText(key) ? identity : null);
            }
            for (int entry = 0; applied != null && entry < applied.size(); entry++) {
                updates.lineage().add(row, applied.sensor(entry), applied.seq(entry));
            }
        }

        private void readField(JsonParser in, String field) {
            switch (field) {
                case "cursor" -> cursor = in.getString();
                case "track" -> track = in.getString();
                case "version" -> version = in.getLongValue();
                case "status" -> status = Status.valueOf(in.getString().toUpperCase(Locale.ROOT));
                case "into" -> into = TrackRows.parseId(in.getString());
                case "time" -> time = in.getLongValue();
                case "lat" -> lat = in.getDoubleValue();
                case "lon" -> lon = in.getDoubleValue();
                case "alt_m" -> altitude = in.getFloatValue();
                case "speed_mps" -> speed = in.getDoubleValue();
                case "course_deg" -> course = in.getDoubleValue();
                case "err_m" -> error = in.getFloatValue();
                case "kind" -> kind = Kind.valueOf(in.getString().toUpperCase(Locale.ROOT));
                case "identity" -> identity = in.getString();
                case "coasting" -> flags |= in.getBooleanValue() ? TrackRows.FLAG_COASTING : 0;
                case "identity_conflict" -> flags |= in.getBooleanValue() ? TrackRows.FLAG_IDENTITY_CONFLICT : 0;
                case "shard" -> shard = in.getIntValue();
                case "epoch" -> epoch = in.getLongValue();
                case "applied" -> applied = readApplied(in);
                default -> in.skipChildren();
            }
        }

        private static Lineage readApplied(JsonParser in) {
            var applied = new Lineage();
            for (String sensor = in.nextName(); sensor != null; sensor = in.nextName()) {
                in.nextToken();
                while (in.nextToken() != JsonToken.END_ARRAY) {
                    applied.add(0, sensor, in.getLongValue());
                }
            }
            return applied;
        }
    }
}
