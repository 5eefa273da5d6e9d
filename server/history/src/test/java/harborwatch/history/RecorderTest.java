package harborwatch.history;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Lineage;
import harborwatch.model.PackedRows;
import harborwatch.model.Revisions;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.stream.commit.Backlog;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.CommittedTracks;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Summary;
import harborwatch.stream.commit.SummaryPieces;
import harborwatch.stream.commit.TrackChanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rows that are only skimmed must leave what they would have left if each had been applied whole. */
class RecorderTest {
    private static final long START = 1_800_000_000_000L;
    private static final int TRACKS = 700;
    private static final List<String> IDENTITIES = List.of("mmsi:237000001", "mmsi:999999999", "icao:00a0b1", "uas:7");

    private final Random random = new Random(16);
    private final int[] identities = new int[TRACKS];
    private final long[] ids = IntStream.range(0, TRACKS).asLongStream().toArray();
    private final boolean[] wasShown = new boolean[TRACKS];
    private final List<Commit> commits =
            IntStream.range(1, 900).mapToObj(this::commit).toList();

    @Test
    void minutesDoNotDependOnWhereBatchesEnd() {
        var oneByOne = new OpenMinutes(0);
        commits.forEach(commit -> oneByOne.apply(List.of(commit)));
        var inBatches = new OpenMinutes(0);
        for (int from = 0, to; from < commits.size(); from = to) {
            to = Math.min(commits.size(), from + random.nextInt(1, 60));
            inBatches.apply(commits.subList(from, to));
        }

        assertThat(chunks(inBatches)).hasSizeGreaterThan(2 * TRACKS).isEqualTo(chunks(oneByOne));
    }

    @Test
    void summariesLeaveWhatTheCommitsWouldHaveLeft() {
        var worker = new OpenMinutes(0);
        var standby = new OpenMinutes(0);
        var minutes = new Backlog(Summary.Kind.TRAILS, standby);
        var plain = new TrackTable();
        var tracks = new CommittedTracks();
        var pieces = new SummaryPieces.Outgoing();
        worker.beginSummary();
        int from = 0;
        for (int at = 0; at < commits.size(); at++) {
            // Now and then a piece is lost with its record, or a reader makes the standby apply commits itself.
            ByteBuffer piece = pieces.next();
            Commit commit = withPiece(commits.get(at), rarely() ? ByteBuffer.allocate(0) : piece);
            worker.apply(List.of(commit));
            minutes.add(commit);
            minutes.setAside();
            plain.apply(commit.tracks());
            Arrays.stream(commit.released()).forEach(plain::remove);
            tracks.add(commit);
            if (random.nextInt(25) == 0) {
                pieces.add(worker.takeSummary());
                pieces.add(TrackChanges.summarise(commits.subList(from, at + 1)));
                from = at + 1;
            }
            if (rarely()) {
                minutes.flush();
                assertThat(sorted(tracks.rows())).isEqualTo(sorted(plain.rows()));
            }
        }
        assertThat(standby.sequence()).as("the last commits were not applied").isLessThan(worker.sequence());
        minutes.flush();
        assertThat(chunks(standby)).hasSizeGreaterThan(2 * TRACKS).isEqualTo(chunks(worker));
    }

    @Test
    void aStandbysCheckpointHoldsTheCommitsThatItHasNotRecordedAndLeavesThemSo() {
        var worker = new OpenMinutes(0);
        var standby = new Recording(new OpenMinutes(0), new Object(), Runnable::run);
        int spared = 0;
        for (Commit commit : commits) {
            worker.apply(List.of(commit));
            standby.add(commit);
            if (random.nextInt(100) == 0) {
                var in = new ByteReader(ByteWriter.bytesOf(standby.capture(true)));
                OpenMinutes restored = OpenMinutes.read(0, in);
                Backlog.applyCaptured(new ByteReader(in.take(in.getInt())), restored);

                assertThat(restored.sequence()).isEqualTo(worker.sequence());
                assertThat(chunks(restored)).isEqualTo(chunks(worker));
                spared += standby.open.sequence() < worker.sequence() ? 1 : 0;
            }
        }
        assertThat(spared).isGreaterThan(3);
    }

    @Test
    void aCheckpointThatIsWrittenLateIsStillOfItsMoment() {
        var recording = new Recording(new OpenMinutes(0), new Object(), Runnable::run);
        commits.subList(0, 400).forEach(recording::add);
        byte[] prompt = ByteWriter.bytesOf(recording.capture(true));
        Consumer<ByteWriter> late = recording.capture(true);

        commits.subList(400, commits.size()).forEach(recording::add);

        assertThat(ByteWriter.bytesOf(late)).isEqualTo(prompt);
    }

    @Test
    void aWorkerSummarisesThreeTimesAMinuteAndWithinATurnOfOneBecomingFinal() {
        var worker = new Recording(new OpenMinutes(0), new Object(), Runnable::run);
        var summarisedAt = new ArrayList<Long>();
        worker.lead(summary -> summarisedAt.add(START + summary.through() * 100));

        commits.forEach(worker::add);

        long finalAt = OpenMinutes.finalAt(OpenMinutes.lastFinalAt(START) + 1);
        assertThat(summarisedAt).anyMatch(time -> time >= finalAt && time <= finalAt + 2_000);
        assertThat(summarisedAt.stream().filter(time -> time >= finalAt && time < finalAt + 50_000))
                .hasSize(3);
    }

    private static Commit withPiece(Commit commit, ByteBuffer piece) {
        return new Commit(
                0,
                commit.previous(),
                commit.position(),
                commit.epoch(),
                commit.logTime(),
                commit.dependencies(),
                commit.rows(),
                commit.released(),
                commit.encodedLineage(),
                commit.observations(),
                commit.encodedRevisions(),
                piece,
                commit.encodedLedger(),
                ByteBuffer.allocate(0),
                commit.origin(),
                commit.entry());
    }

    @Test
    void theCommittedTracksAreThoseOfAPlainTable() {
        var plain = new TrackTable();
        var committed = new CommittedTracks();
        for (Commit commit : commits) {
            plain.apply(commit.tracks());
            for (long id : commit.released()) {
                plain.remove(id);
            }
            committed.add(commit);
            if (random.nextInt(40) == 0) {
                assertThat(sorted(committed.rows())).isNotEmpty().isEqualTo(sorted(plain.rows()));
            }
        }
    }

    private Commit commit(int sequence) {
        long logTime = START + sequence * 100L;
        var rows = new TrackRows();
        var lineage = new Lineage();
        var revisions = new Revisions();
        var released = new ArrayList<Long>();
        for (int track = 0; track < TRACKS; track++) {
            if (random.nextInt(4) == 0) {
                int row = update(rows, track, sequence, logTime - (rarely() ? random.nextInt(30_000) : 0));
                lineage.add(row, "radar-" + random.nextInt(track % 25 + 1), sequence);
                if (rarely()) {
                    revisions.add(row, rows.time(row) - random.nextInt(20_000), sequence, track, 1, 2, Float.NaN);
                }
                if (rarely()) {
                    released.add(rows.id(row));
                }
            }
        }
        var revised = new ByteWriter();
        revisions.write(revised);
        ByteBuffer none = ByteBuffer.allocate(0);
        return new Commit(
                0,
                sequence - 1,
                new LogPosition(sequence, sequence),
                1 + sequence / 250,
                logTime,
                ShardCounters.ZERO,
                PackedRows.of(rows),
                released.stream().mapToLong(Long::longValue).toArray(),
                lineage.encode(),
                none,
                revised.view(),
                none,
                none,
                none,
                Commit.VERSION,
                none);
    }

    private int update(TrackRows rows, int track, int version, long time) {
        int row = rows.add(ids[track]);
        boolean isHidden = rarely() || (!wasShown[track] && random.nextInt(3) > 0);
        Status status = rarely() ? Status.of(random.nextInt(4)) : isHidden ? Status.TENTATIVE : Status.LIVE;
        wasShown[track] |= status == Status.LIVE;
        int flags = (wasShown[track] ? TrackRows.FLAG_WAS_SHOWN : 0) | (rarely() ? TrackRows.FLAG_COASTING : 0);
        rows.setHead(row, version, status, Kind.VESSEL, flags);
        rows.setPosition(row, time, version * (track % 200), track, 5, track % 9 == 0 ? version : Float.NaN);
        rows.setVelocity(row, random.nextFloat(), random.nextFloat());
        long any = random.nextInt(6) == 0 ? random.nextLong() : 0;
        if (status == Status.MERGED) {
            rows.setMergedInto(row, any);
        } else if (any != 0) {
            rows.setTrackerState(row, new ByteWriter().putLong(any));
        }
        rows.setCondition(
                row,
                Condition.with(Condition.NONE, (version + track) % 170 < 30 ? Emergency.DISTRESS : Emergency.NONE));
        identities[track] = rarely() ? random.nextInt(IDENTITIES.size() + 1) : identities[track];
        if (identities[track] > 0) {
            String identity = IDENTITIES.get(identities[track] - 1);
            rows.setIdentity(row, Identity.keyOf(identity), identity);
        }
        if (status.isFinal()) {
            ids[track] += TRACKS;
            wasShown[track] = false;
        }
        return row;
    }

    private boolean rarely() {
        return random.nextInt(60) == 0;
    }

    private static List<String> chunks(OpenMinutes open) {
        var chunks = new ArrayList<String>();
        for (Minute minute : open.all()) {
            for (int slot = 0; slot < minute.rows().size(); slot++) {
                var out = new ByteWriter();
                Chunk.write(out, List.of(minute.chunk(slot)));
                chunks.add(HexFormat.of().formatHex(out.toBytes()));
            }
        }
        return chunks;
    }

    private static List<String> sorted(TrackRows rows) {
        return IntStream.range(0, rows.size())
                .mapToObj(row -> {
                    var one = new TrackRows();
                    one.add(rows, row);
                    var out = new ByteWriter();
                    one.write(out);
                    return HexFormat.of().formatHex(out.toBytes());
                })
                .sorted()
                .toList();
    }
}
