package harborwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.model.UpdateFrame.Updates;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Cuts the JSON update stream into batches. Their lines are parsed in pieces on the common pool, because a storm's
 * updates would take most of one thread, and queue behind it.
 */
final class JsonBatches implements UpdateReader.Batches {
    private static final byte[] CURSOR_START = "{\"cursor\"".getBytes(UTF_8);
    private static final int PIECE_BYTES = 64 << 10;

    private final InputStream stream;
    private byte[] buffer = new byte[4 * PIECE_BYTES];
    // Whole lines lie from pieceStart to lineStart, and then what has come of the next ones, up to end.
    private int pieceStart;
    private int lineStart;
    private int end;

    /** {@code stream} must fail when it ends. */
    JsonBatches(InputStream stream) {
        this.stream = stream;
    }

    @Override
    public UpdateBatch next() throws IOException {
        var pieces = new ArrayList<CompletableFuture<List<Updates>>>();
        while (true) {
            int lineEnd = awaitLine();
            int headEnd = Math.min(lineEnd, lineStart + CURSOR_START.length);
            if (Arrays.equals(buffer, lineStart, headEnd, CURSOR_START, 0, CURSOR_START.length)) {
                List<Updates> last = JsonUpdates.parse(takePiece());
                lineStart = lineEnd;
                var updates = new ArrayList<Updates>();
                pieces.forEach(piece -> updates.addAll(piece.join()));
                updates.addAll(last);
                JsonNode cursor = JsonMapper.shared().readTree(takePiece());
                return new UpdateBatch(
                        updates,
                        cursor.path("cursor").asString(),
                        cursor.path("log_time").asLong(0));
            }
            lineStart = lineEnd;
            if (lineStart - pieceStart >= PIECE_BYTES) {
                byte[] piece = takePiece();
                pieces.add(CompletableFuture.supplyAsync(() -> JsonUpdates.parse(piece)));
            }
        }
    }

    private byte[] takePiece() {
        byte[] piece = Arrays.copyOfRange(buffer, pieceStart, lineStart);
        pieceStart = lineStart;
        return piece;
    }

    /** Returns where the next line ends, once it has come. */
    private int awaitLine() throws IOException {
        for (int scanned = 0; ; fill()) {
            for (int at = lineStart + scanned; at < end; at++) {
                if (buffer[at] == '\n') {
                    return at + 1;
                }
            }
            scanned = end - lineStart;
        }
    }

    private void fill() throws IOException {
        if (end == buffer.length) {
            buffer = Arrays.copyOfRange(buffer, pieceStart, end + Math.max(4 * PIECE_BYTES, end - pieceStart));
            lineStart -= pieceStart;
            end -= pieceStart;
            pieceStart = 0;
        }
        end += stream.read(buffer, end, buffer.length - end);
    }
}
