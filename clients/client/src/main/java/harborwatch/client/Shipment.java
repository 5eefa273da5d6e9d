package harborwatch.client;

import harborwatch.client.Packet.Part;
import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationCodec;
import harborwatch.model.ObservationFormat;
import harborwatch.model.ObservationJson;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The parts that one request carries, and what each kind of reply means for them. */
final class Shipment {
    private static final int BINARY_ROW_BYTES = 72;
    private static final int JSON_ROW_BYTES = 200;

    private final List<Part> parts;
    private final Deadline deadline;
    private final IntConsumer onOverload;
    private final int size;
    private int saved;

    /** {@code onOverload} is told how many rows were refused for that. */
    Shipment(List<Part> parts, Deadline deadline, IntConsumer onOverload) {
        this.onOverload = onOverload;
        this.deadline = deadline;
        this.parts = parts;
        size = parts.stream().mapToInt(part -> part.rows().size()).sum();
    }

    int failedAttempts() {
        return parts.stream().mapToInt(Part::failedAttempts).max().orElse(0);
    }

    boolean isBacklog() {
        return parts.stream().allMatch(Part::isBacklog);
    }

    List<Part> parts() {
        return parts;
    }

    int size() {
        return size;
    }

    int saved() {
        return saved;
    }

    HttpRequest toRequest(HttpRequest.Builder request, Format format, long now) {
        // Nodes serve what is marked so ahead of live reports.
        if (failedAttempts() > 0 && !isBacklog()) {
            request.header(ObservationFormat.RESENT_HEADER, "1");
        }
        // The youngest part's wait, so that none is refused for another's. A backlog is late whatever is done.
        long waitedMs = parts.stream()
                .mapToLong(part -> now - part.packet().sentAt)
                .min()
                .orElse(0);
        if (waitedMs > 0 && !isBacklog()) {
            request.header(ObservationFormat.WAITED_HEADER, Long.toString(waitedMs));
        }
        if (deadline.time() != ObservationFormat.NO_DEADLINE) {
            request.header(ObservationFormat.DEADLINE_HEADER, Long.toString(deadline.time()));
        }
        var batch = new Observations(size);
        for (Part part : parts) {
            part.rows().forEach(row -> batch.add(part.packet().observations, row));
        }
        if (format == Format.JSON) {
            var out = new FastByteArrayOutputStream(size * JSON_ROW_BYTES);
            ObservationJson.write(batch, out);
            return post(request, "application/jsonl", out.array, out.length);
        }
        var out = new ByteWriter(size * BINARY_ROW_BYTES);
        ObservationCodec.write(out, batch);
        return post(request, ObservationFormat.BINARY_TYPE, out.view().array(), out.size());
    }

    /** Status 200. Like the methods below, it returns the parts to send again. */
    List<Part> onVerdicts(byte[] reply, long now, OptionalLong clusterTime) {
        var details = filled(new String[size], "");
        return settle(readVerdicts(reply, details), details, now, clusterTime);
    }

    /** A node's 200 or 429 that came after the rows had been sent again. Those that it refuses are no longer in doubt for its sake. */
    void onLateReply(int status, byte[] reply) {
        Verdict[] verdicts =
                status == 200 ? readVerdicts(reply, new String[size]) : filled(new Verdict[size], Verdict.OVERLOAD);
        int line = 0;
        for (Part part : parts) {
            for (int i = 0; i < part.rows().size(); i++) {
                if (verdicts[line++] != Verdict.SAVED) {
                    part.packet().addDoubt(part.rows().getInt(i), -1);
                }
            }
        }
    }

    private Verdict[] readVerdicts(byte[] reply, String[] details) {
        JsonNode json = JsonMapper.shared().readTree(reply);
        if (json.path("saved").asInt(-1) + json.path("refused").size() != size) {
            throw new IllegalStateException("the reply does not account for all " + size + " observations");
        }
        saved = json.path("saved").asInt();
        var verdicts = filled(new Verdict[size], Verdict.SAVED);
        for (JsonNode refusal : json.path("refused")) {
            int row = refusal.path("line").asInt() - 1;
            verdicts[row] = Verdict.valueOf(refusal.path("reason").asString().toUpperCase(Locale.ROOT));
            details[row] = refusal.path("detail").asString("");
        }
        return verdicts;
    }

    List<Part> onOverload(String detail, long now) {
        return settle(
                filled(new Verdict[size], Verdict.OVERLOAD),
                filled(new String[size], detail),
                now,
                OptionalLong.empty());
    }

    List<Part> onUnknownOutcome(String cause, boolean mayHaveArrived, long now) {
        var again = new ArrayList<Part>();
        for (Part part : parts) {
            part.rows().forEach(row -> part.packet().addDoubt(row, 1));
            if (mayHaveArrived) {
                part.packet().noteUnanswered(deadline.time());
                part.rows().forEach(part.packet()::noteArrival);
            }
            if (part.packet().isExpired(now)) {
                part.rows().forEach(row -> part.packet().giveUp(row, Verdict.LATE, cause));
                part.packet().settled(part.rows().size());
            } else {
                again.add(new Part(
                        part.packet(),
                        part.rows(),
                        part.failedAttempts() + 1,
                        part.refusedAttempts(),
                        part.isDistress()));
            }
        }
        return again;
    }

    List<Part> onRefused(RefusedException refusal) {
        parts.forEach(part -> part.packet().result.completeExceptionally(refusal));
        return List.of();
    }

    private List<Part> settle(Verdict[] verdicts, String[] details, long now, OptionalLong clusterTime) {
        // Before any caller has its receipt, or its next packet would get a calm cluster's deadline.
        int refused = Collections.frequency(Arrays.asList(verdicts), Verdict.OVERLOAD);
        if (refused > 0 && !isBacklog()) {
            onOverload.accept(refused);
        }
        var again = new ArrayList<Part>();
        int line = 0;
        for (Part part : parts) {
            Packet packet = part.packet();
            var open = new IntArrayList();
            boolean mayWait = part.mayWait() && now - packet.sentAt < Verdict.LATE_AFTER_MS;
            for (int i = 0; i < part.rows().size(); i++, line++) {
                int row = part.rows().getInt(i);
                boolean inDoubt = part.failedAttempts() > 0 && packet.isInDoubt(row);
                boolean mayYetBeSaved = inDoubt && packet.mayYetBeSaved(row, verdicts[line], deadline.time(), now);
                if (verdicts[line] == Verdict.EXPIRED && deadline.isFarOff(now)) {
                    packet.wasMistimed = true;
                    open.add(row);
                } else if ((mayYetBeSaved && !packet.isExpired(now))
                        || (mayWait && (verdicts[line] == Verdict.OVERLOAD || verdicts[line] == Verdict.EXPIRED))) {
                    open.add(row);
                } else if (mayYetBeSaved
                        || (inDoubt && packet.mayHaveBeenSaved(row, verdicts[line], now, clusterTime))) {
                    packet.giveUp(row, verdicts[line], details[line]);
                } else {
                    packet.record(row, verdicts[line], details[line]);
                }
            }
            packet.settled(part.rows().size() - open.size());
            if (!open.isEmpty()) {
                again.add(new Part(packet, open, part.failedAttempts(), part.refusedAttempts() + 1, part.isDistress()));
            }
        }
        return again;
    }

    private static HttpRequest post(HttpRequest.Builder request, String type, byte[] body, int length) {
        return request.header("Content-Type", type)
                .header(Thinning.HEADER, "?")
                .POST(HttpRequest.BodyPublishers.ofByteArray(body, 0, length))
                .build();
    }

    private static <T> T[] filled(T[] array, T value) {
        Arrays.fill(array, value);
        return array;
    }
}
