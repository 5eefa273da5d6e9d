package harborwatch.checker.live;

import harborwatch.checker.promise.Breach;
import harborwatch.checker.promise.Extent;
import harborwatch.checker.run.Recorder;
import harborwatch.model.Bbox;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.io.InputStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.databind.json.JsonMapper;

/** An officer at one node, who watches a view for a while, takes a snapshot of all tracks and reads some by id. */
final class Reader implements Watchers.Round {
    private static final long VIEW_MS = 8_000;
    private static final int READS_BY_ID = 50;
    private static final int NOT_FOUND = 404;

    private final String name;
    private final Line line;
    private final Bbox box;
    private final Recorder recorder;

    /** The fields of one JSON object that matter here; -1 where absent. */
    private static final class Fields {
        long track;
        long version = -1;
        long frame = -1;
        boolean someAreStale;
    }

    Reader(String name, Line line, Bbox box, Recorder recorder) {
        this.name = name;
        this.line = line;
        this.box = box;
        this.recorder = recorder;
    }

    static String viewPath(Bbox box) {
        return "/v1/view?bbox=" + box.text();
    }

    @Override
    public void run() throws IOException, InterruptedException {
        try {
            view();
            snapshot();
            for (Long2LongMap.Entry seen : recorder.pickTracks(READS_BY_ID).long2LongEntrySet()) {
                readById(TrackRows.idText(seen.getLongKey()), seen.getLongValue());
            }
        } catch (JacksonIOException | UnexpectedEndOfInputException cutShort) {
            throw new IOException(cutShort);
        }
    }

    private void snapshot() throws IOException, InterruptedException {
        Long2LongMap seenBefore = recorder.seenSoFar();
        var shown = new Long2LongOpenHashMap();
        try (InputStream body = line.open("/v1/tracks");
                JsonParser json = JsonMapper.shared().createParser(body)) {
            while (json.nextToken() != null) {
                if (json.hasToken(JsonToken.START_OBJECT) && "properties".equals(json.currentName())) {
                    Fields fields = readFields(json);
                    if (shown.put(fields.track, fields.version) != 0) {
                        recorder.breach(
                                Breach.SHOWN_TWICE,
                                name + " listed track " + TrackRows.idText(fields.track) + " twice");
                    }
                }
            }
        }
        recorder.read("a snapshot from " + name, seenBefore, shown, Extent.WORLD);
    }

    private void readById(String id, long seenVersion) throws IOException, InterruptedException {
        try (InputStream body = line.open("/v1/tracks/" + id)) {
            long version = JsonMapper.shared().readTree(body).path("version").asLong();
            if (version < seenVersion) {
                recorder.breach(
                        Breach.STALE_READ,
                        "%s gave track %s at version %d; version %d had been seen"
                                .formatted(name, id, version, seenVersion));
            }
        } catch (Line.Declined declined) {
            if (declined.status != NOT_FOUND) {
                throw declined;
            }
            recorder.breach(
                    Breach.STALE_READ, "%s does not know track %s, which had been seen live".formatted(name, id));
        }
    }

    /** The first frame must be no older than what was seen before, and so must any frame dated after that. */
    private void view() throws IOException, InterruptedException {
        Long2LongMap seenBefore = recorder.seenSoFar();
        long dueByFrame = 0;
        long endMs = recorder.nowMs() + VIEW_MS;
        var shown = new Long2LongOpenHashMap();
        var highest = new Long2LongOpenHashMap();
        try (InputStream body = line.open(viewPath(box));
                JsonParser json = JsonMapper.shared().createParser(body)) {
            while (json.nextToken() != null) {
                Fields fields = readFields(json);
                if (fields.frame < 0) {
                    apply(fields, shown, highest);
                } else if (fields.frame >= dueByFrame) {
                    Extent extent = fields.someAreStale ? Extent.SOME : Extent.HARBOR;
                    recorder.read("a view on " + name, seenBefore, shown.clone(), extent);
                    if (recorder.nowMs() > endMs) {
                        return;
                    }
                    seenBefore = recorder.seenSoFar();
                    dueByFrame = recorder.nowMs() + VIEW_MS / 3;
                }
            }
        }
    }

    private void apply(Fields update, Long2LongMap shown, Long2LongMap highest) {
        if (update.version < 0) {
            shown.remove(update.track);
            return;
        }
        long before = highest.getOrDefault(update.track, -1);
        if (update.version <= before) {
            recorder.breach(
                    Breach.VERSION_NOT_HIGHER,
                    "a view on %s gave track %s version %d after %d"
                            .formatted(name, TrackRows.idText(update.track), update.version, before));
        }
        highest.put(update.track, update.version);
        shown.put(update.track, update.version);
    }

    private static Fields readFields(JsonParser json) {
        var fields = new Fields();
        for (String field = json.nextName(); field != null; field = json.nextName()) {
            json.nextToken();
            switch (field) {
                case "track" -> fields.track = TrackRows.parseId(json.getString());
                case "version" -> fields.version = json.getLongValue();
                case "frame" -> fields.frame = json.getLongValue();
                case "stale_shards" -> fields.someAreStale = json.skipChildren().hasToken(JsonToken.END_ARRAY);
                default -> json.skipChildren();
            }
        }
        return fields;
    }
}
