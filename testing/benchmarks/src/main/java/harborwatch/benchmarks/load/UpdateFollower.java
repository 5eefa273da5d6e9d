package harborwatch.benchmarks.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import harborwatch.client.Format;
import harborwatch.client.HarborClient;
import harborwatch.model.Lineage;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/**
 * Follows the update stream from node to node and back to the first, and reads only its lineage. The Java client's own reader
 * asks for a binary form that 0.9.0 lacks, and for compressed JSON.
 */
final class UpdateFollower implements Runnable, AutoCloseable {
    private static final String BINARY = "&format=binary&version=" + UpdateFrame.COMPACT;
    private static final Duration BINARY_PATIENCE = Duration.ofMillis(600);
    /** The manual promises a cursor every second. */
    private static final Duration JSON_PATIENCE = Duration.ofMillis(1_500);

    private final List<HarborClient> clients;
    private final Homing.Route route;
    private final Format format;
    private final Accounts accounts;
    private final Accounts.Batch batch;
    private String after = "";
    private volatile boolean closed;

    UpdateFollower(List<HarborClient> fromEachNode, Homing homing, Format format, Accounts accounts) {
        route = homing.routeFrom(0);
        clients = fromEachNode;
        this.format = format;
        this.accounts = accounts;
        batch = accounts.new Batch();
    }

    @Override
    public void run() {
        boolean isJson = format == Format.JSON;
        while (!closed) {
            int node = route.node();
            batch.clear();
            String path = "/v1/updates?lineage=true" + (isJson ? "" : BINARY) + after;
            try (InputStream stream = clients.get(node).open(path, isJson ? JSON_PATIENCE : BINARY_PATIENCE)) {
                if (isJson) {
                    readJson(stream, node);
                } else {
                    readBinary(stream, node);
                }
            } catch (IOException nodeIsAway) {
                route.onFailure(node);
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
            }
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    /** It leaves only between batches. */
    private boolean staysAt(int node) {
        return !closed && (!batch.isEmpty() || route.node() == node);
    }

    private void readBinary(InputStream stream, int node) throws IOException {
        while (staysAt(node)) {
            switch (UpdateFrame.read(stream)) {
                case UpdateFrame.Updates(int shard, long _, TrackRows tracks, Lineage lineage, long _) -> {
                    for (int entry = 0; entry < lineage.size(); entry++) {
                        int row = lineage.trackRow(entry);
                        batch.add(
                                lineage.sensor(entry), lineage.seq(entry), tracks.id(row), tracks.version(row), shard);
                    }
                }
                case UpdateFrame.Cursor cursor -> endBatch(cursor.text());
            }
        }
    }

    /** The stream throws when it ends, so no line is cut short. */
    private void readJson(InputStream stream, int node) throws IOException {
        var lines = new BufferedReader(new InputStreamReader(stream, ISO_8859_1), 1 << 16);
        for (String line; staysAt(node) && (line = lines.readLine()) != null; ) {
            if (line.startsWith("{\"cursor\"")) {
                endBatch(JsonMapper.shared().readTree(line).path("cursor").asString());
            } else {
                readUpdate(line);
            }
        }
    }

    /** A whole parser would take most of a core in a storm, and its time would count as the cluster's. */
    private void readUpdate(String line) {
        int idAt = valueOf("\"track\":\"", line);
        long track = TrackRows.parseId(line.substring(idAt, line.indexOf('"', idAt)));
        long version = numberAt(valueOf("\"version\":", line), line);
        int shard = (int) numberAt(valueOf("\"shard\":", line), line);
        // As in: "applied":{"radar-1":[7,8],"ais-2":[9]}
        for (int at = valueOf("\"applied\":{", line); line.charAt(at) == '"'; ) {
            int nameEnd = line.indexOf('"', at + 1);
            String sensor = line.substring(at + 1, nameEnd);
            at = nameEnd + 2;
            do {
                batch.add(sensor, numberAt(at + 1, line), track, version, shard);
                at = endOfNumber(at + 1, line);
            } while (line.charAt(at) == ',');
            at += line.charAt(at + 1) == ',' ? 2 : 1;
        }
    }

    private void endBatch(String cursor) {
        accounts.seen(batch);
        batch.clear();
        after = "&after=" + URLEncoder.encode(cursor, UTF_8);
    }

    private static int valueOf(String key, String line) {
        int at = line.indexOf(key);
        if (at < 0) {
            throw new IllegalArgumentException("an update lacks " + key + ": " + line);
        }
        return at + key.length();
    }

    private static long numberAt(int at, String line) {
        return Long.parseLong(line, at, endOfNumber(at, line), 10);
    }

    private static int endOfNumber(int from, String line) {
        int at = from;
        while (Character.isDigit(line.charAt(at))) {
            at++;
        }
        return at;
    }
}
