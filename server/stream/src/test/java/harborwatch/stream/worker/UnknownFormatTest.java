package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.model.ByteWriter;
import harborwatch.model.Kind;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.Revisions;
import harborwatch.model.Sections;
import harborwatch.model.Status;
import harborwatch.model.TableChanges;
import harborwatch.model.TrackRows;
import harborwatch.model.UnknownFormatException;
import harborwatch.model.Verdict;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Ghosts;
import harborwatch.stream.message.Message.Receipt;
import harborwatch.tracking.Handoff;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What only a later release can read stops the replica, and so its node. What that release marks as optional is passed over. */
final class UnknownFormatTest {
    private static final int NEEDED = Sections.FIRST_OPTIONAL - 1;
    private static final int OPTIONAL = Sections.FIRST_OPTIONAL + 40;
    private static final byte[] NO_IDS = new Cargo.Ids(new IdSet()).encode();

    private final ShardRig rig = new ShardRig();

    static List<byte[]> laterCargoes() {
        return List.of(
                new byte[] {99},
                with(NEEDED, NO_IDS),
                new Cargo.Tracks(new Handoff(new TrackRows(), new byte[] {99}), ShardCounters.ZERO).encode(),
                new Cargo.Tracks(Handoff.bare(trackWithLaterTrackerState(), new Observations()), ShardCounters.ZERO)
                        .encode());
    }

    @ParameterizedTest
    @MethodSource("laterCargoes")
    void aTransferIsNeitherConfirmedNorDropped(byte[] cargo) {
        rig.replica.onLeader(1);
        rig.replica.receive(new Delivery(1, 0, new Transfer(0, 5, cargo)));

        assertStopsWithoutARecord();
        assertThat(rig.sent).noneMatch(Receipt.class::isInstance);
    }

    @Test
    void ghostsAreNotTakenForAFaultOfTheTracker() {
        rig.replica.onLeader(1);
        rig.replica.receive(new Ghosts(0, 1, 1, new byte[] {99}));

        assertStopsWithoutARecord();
    }

    @Test
    void tracksWhoseTrackerStatesAreALaterTrackersAreNotEnded() {
        var writer = new ShardRig();
        writer.replica.onLeader(1);
        writer.submit(1, writer.reports("ais", 0, 1, 0));
        assertThat(writer.verdicts(1, 1, 1)).containsOnly(Verdict.SAVED);
        var first = writer.commits.getFirst();
        var none = ByteBuffer.allocate(0);
        ByteBuffer entry = new Commit.Draft(
                        1,
                        0,
                        first.position().sequence(),
                        first.logTime(),
                        ShardCounters.ZERO,
                        trackWithLaterTrackerState(),
                        new long[0],
                        new Lineage(),
                        none,
                        new Revisions(),
                        none,
                        first.ledger(),
                        TableChanges.NONE)
                .toEntry(new ByteWriter());
        rig.replica.onCommitted(0, 1, entry);
        rig.replica.onLeader(2);

        assertStopsWithoutARecord();
        assertThat(rig.replica.snapshot().tracks().size()).isOne();
    }

    @Test
    void aRecordOrACheckpointChangesNothingUnlessAllThatIsNeededIsKnown() {
        rig.replica.onLeader(1);
        rig.replica.receive(new Delivery(1, 0, new Transfer(0, 5, with(OPTIONAL, NO_IDS))));
        rig.submit(1, rig.reports("ais", 0, 10, 0));
        assertThat(rig.verdicts(1, 1, 10)).containsOnly(Verdict.SAVED);
        assertThat(rig.replica.snapshot().received().get(1)).isEqualTo(5);

        var standby = new ShardRig();
        for (var commit : rig.commits) {
            byte[] entry = ByteWriter.bytesOf(out -> out.putBytes(commit.entry()));
            byte[] before = standby.replica.checkpoint();
            long index = commit.position().index();
            assertThatThrownBy(() -> standby.replica.onCommitted(index, 1, ByteBuffer.wrap(with(NEEDED, entry))))
                    .isInstanceOf(UnknownFormatException.class);
            assertThatThrownBy(() -> standby.replica.restore(with(NEEDED, rig.replica.checkpoint())))
                    .isInstanceOf(UnknownFormatException.class);
            assertThat(standby.replica.checkpoint()).isEqualTo(before);

            standby.replica.restore(with(OPTIONAL, before));
            standby.replica.onCommitted(index, 1, ByteBuffer.wrap(with(OPTIONAL, entry)));
        }
        assertThat(standby.replica.snapshot().tracks().size()).isEqualTo(10);
    }

    private void assertStopsWithoutARecord() {
        assertThatThrownBy(rig::tick).isInstanceOf(UnknownFormatException.class);
        assertThat(rig.appended).isEmpty();
        assertThat(rig.evidence).isEmpty();
    }

    private static TrackRows trackWithLaterTrackerState() {
        var tracks = new TrackRows();
        tracks.setHead(tracks.add(4_097), 12, Status.LIVE, Kind.VESSEL, 0);
        tracks.setTrackerState(0, new ByteWriter().putLongs(new long[] {0, 0, 0, 15}, 4));
        return tracks;
    }

    private static byte[] with(int tag, byte[] sections) {
        return new ByteWriter()
                .putBytes(sections, sections.length)
                .putSection(tag, new byte[200])
                .toBytes();
    }
}
