package harborwatch.alerts.patrol;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Sections;
import java.nio.ByteBuffer;

/** What one shard's rules tell another's, at most once a second. It is in no log, and the next one makes up for one that is lost. */
final class NeighbourSummary {
    static final int TARGETS = 1;
    static final int ENDED = 2;
    static final int QUESTIONS = 3;
    static final int RECEPTION = 4;
    static final int RECEIPT = 5;
    static final int REMARKS = Sections.FIRST_OPTIONAL;
    static final int SOUGHT = REMARKS + 1;
    static final int BORNE = REMARKS + 2;

    /** Tracks that may come near the receiver's, and the ids of such tracks that have ended. */
    final ByteWriter targets = new ByteWriter();

    final ByteWriter remarks = new ByteWriter();
    final ByteWriter ended = new ByteWriter();

    /** The sensors whose reception the sender asks after, and its answers to the receiver's questions. */
    final ByteWriter questions = new ByteWriter();

    final ByteWriter reception = new ByteWriter();

    /** The same for identities: see {@link Bearers}. */
    final ByteWriter sought = new ByteWriter();

    final ByteWriter borne = new ByteWriter();

    /** Set if the receiver's questions have come, whether or not anything is known of them. */
    boolean isAnswer;

    byte[] encode() {
        return new ByteWriter()
                .putSection(TARGETS, targets.view())
                .putSection(ENDED, ended.view())
                .putSection(QUESTIONS, questions.view())
                .putSection(RECEPTION, reception.view())
                .putSection(RECEIPT, ByteBuffer.allocate(isAnswer ? 1 : 0))
                .putSection(REMARKS, remarks.view())
                .putSection(SOUGHT, sought.view())
                .putSection(BORNE, borne.view())
                .toBytes();
    }

    static Sections decode(byte[] bytes) {
        return Sections.read("a bulletin between shards' rules", new ByteReader(bytes), RECEIPT);
    }
}
