package harborwatch.alerts.patrol;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Kind;
import harborwatch.model.Sections;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.AlertCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One of the shard's tracks that is or has been on the screen. Only its holds, its way and its receiver outlast a worker. */
final class Contact {
    private static final int HOLDS = 1;
    private static final int RECEIVER = 2;
    private static final int PARTICULARS = Sections.FIRST_OPTIONAL;

    final Pose pose;
    final Whereabouts whereabouts;
    final List<Hold> holds = new ArrayList<>(0);
    /** The updates that have yet to be judged. */
    final List<Ways.Waypoint> way = new ArrayList<>(0);

    /** With the first of those. */
    Progress progress = Progress.NONE;

    // What it was when it was last judged.
    long judgedIdentity;
    boolean wasCorrected;
    Kind judgedKind = Kind.UNKNOWN;

    /** It has been reported for so long that it is judged though it is unconfirmed. */
    boolean isBelieved;

    /** A sensor that hears its transponder, and when that last did. */
    @Nullable
    String receiver;

    /** What the tracker says instead, for one that fell silent before any rule listened. Null until it is asked. */
    @Nullable
    List<String> earlierReceivers;

    long receivedMs;
    /** How often others have named it since. */
    int namingsByOthers;

    private @Nullable Climb climb;
    private @Nullable Helm helm;

    /** The last track that it has taken the place of, or 0. */
    long former;

    /** False while all its holds are of rules that only another edition can repeal. */
    boolean mayLapse = true;

    int placeInLineup;

    Contact(long track) {
        pose = new Pose(track);
        whereabouts = new Whereabouts(pose);
    }

    @Nullable
    Hold hold(long rule, long other) {
        for (int i = 0; i < holds.size(); i++) {
            if (holds.get(i).rule == rule && holds.get(i).other == other) {
                return holds.get(i);
            }
        }
        return null;
    }

    void update(TrackRows rows, int row) {
        boolean isLater = rows.time(row) > pose.timeMs;
        pose.set(rows, row);
        if (isLater && (helm != null || whereabouts.isNearPairs())) {
            helm = Objects.requireNonNullElseGet(helm, Helm::new);
            helm.follow(pose);
        }
        if (isLater && pose.kind != Kind.VESSEL && !Float.isNaN(pose.altM)) {
            climb = Objects.requireNonNullElseGet(climb, Climb::new);
            pose.climbMps = climb.add(pose.timeMs, pose.altM);
        }
    }

    /** To the {@link Budget}: each rule looks for its hold. */
    long costOfARule() {
        return 1L + holds.size() / 16;
    }

    /** Empty if there is nothing to keep. */
    byte[] encode() {
        var out = new ByteWriter();
        out.putSection(HOLDS, body -> holds.forEach(hold -> hold.write(body)));
        AlertCodec.putText(out, RECEIVER, receiver);
        out.putSection(PARTICULARS, body -> {
            for (int i = 0; i < holds.size(); i++) {
                if (holds.get(i).hasParticulars()) {
                    holds.get(i).writeParticulars(body.putVarint(i));
                }
            }
        });
        return out.toBytes();
    }

    void decode(byte[] bytes) {
        Sections sections = Sections.read("what rules hold of a track", new ByteReader(bytes), RECEIVER);
        holds.clear();
        for (ByteReader in = sections.reader(HOLDS); in.remaining() > 0; ) {
            holds.add(Hold.read(in));
        }
        for (ByteReader in = sections.reader(PARTICULARS); in.remaining() > 0; ) {
            holds.get(in.getVarintAsInt()).readParticulars(in);
        }
        receiver = AlertCodec.text(sections, RECEIVER);
        receivedMs = receiver == null ? 0 : pose.heardMs;
    }
}
