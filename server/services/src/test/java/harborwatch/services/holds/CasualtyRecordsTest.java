package harborwatch.services.holds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import harborwatch.history.gaps.Gaps;
import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Priority;
import harborwatch.services.fakes.FakeDisks;
import harborwatch.services.fakes.FakeNode;
import harborwatch.testing.KnownBug;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CasualtyRecordsTest {
    private static final long MINUTE = 60_000;
    private static final long START = 30_000_000 * MINUTE;
    private static final long REACH = 70 * MINUTE;
    private static final String CASUALTY = "mmsi:240000123";

    private final FakeNode registry = new FakeNode();
    private FakeDisks disks = new FakeDisks(registry, 3, 1 << 20);
    private final TrackedObservations saved = new TrackedObservations();
    private final List<Alert> earlierCalls = new ArrayList<>();
    private long now = START;

    @Test
    void withoutTheControllerEachStretchIsCopiedOnceAndCanBeRead() {
        registry.loseController();
        CasualtyRecords records = on(1);
        List<Alert> calls = List.of(callOn(7, "dsc"));
        var source = new CasualtyRecords.Source(this::inReplicas, _ -> List.of());
        for (int minute = 0; minute < 120; minute++, now += MINUTE) {
            report("radar", minute, 7, false);
            var _ = catchThrowable(() -> records.copy(calls, true, source, now, REACH));
        }
        assertThat(expired(LongSet.of(7), Identity.NONE))
                .isEqualTo(LongStream.range(0, 50).boxed().toList());
        assertThat(disks.filesOf(1)).hasSizeLessThan(20);

        registry.regainController();
        IntStream.range(0, 3).forEach(_ -> disks.on(2).tend().join());
        assertThat(disks.on(1).all()).hasSameSizeAs(disks.filesOf(1).keySet());
    }

    @Test
    void aCasualtysObservationsOutlastTheirRetentionAndTheNodeThatCopiedThem() {
        long raised = START + 100 * MINUTE;
        var call = new AlertDraft(10, Cause.DISTRESS, Priority.EMERGENCY, raised, new Alert.Origin(0, 1, raised));
        call.identity = CASUALTY;
        for (int minute = 0; minute < 400; minute++, now += MINUTE) {
            call.track = minute < 125 ? 7 : 8;
            report("radar", minute, call.track, false);
            report("ais", minute, call.track, true);
            report("radar", 1_000 + minute, 9, false);
            call.closed = minute < 150 ? null : new Alert.Mark("north-desk", START + 150 * MINUTE);
            if (now >= raised) {
                on(1 + minute / 120 % 2)
                        .copy(
                                List.of(call.toAlert()),
                                true,
                                new CasualtyRecords.Source(this::inReplicas, _ -> List.of()),
                                now,
                                REACH);
            }
        }
        disks.down.add(1);

        List<Long> held = LongStream.rangeClosed(40, 210).boxed().toList();
        assertThat(expired(LongSet.of(), Identity.keyOf(CASUALTY))).isEqualTo(held);
        assertThat(expired(LongSet.of(7, 8), Identity.NONE))
                .isEqualTo(
                        held.stream().flatMap(seq -> List.of(seq, seq).stream()).toList());
        assertThat(expired(LongSet.of(9), Identity.NONE)).isEmpty();
        assertThat(disks.on(2).all()).hasSizeLessThan(20);
    }

    @Test
    void soDoThoseOfTheShipThatRanItDown() {
        var call = new AlertDraft(7, Cause.DISTRESS, Priority.EMERGENCY, now, new Alert.Origin(0, 1, now));
        call.track = 7;
        call.place = new Place(Degrees.toE7(39), Degrees.toE7(23), 10);
        var source = new CasualtyRecords.Source(this::inReplicas, _ -> List.of());
        for (int minute = 0; minute < 120; minute++, now += MINUTE) {
            report("radar", minute, 7, false);
            report("radar", 1_000 + minute, 9, false);
            for (int other = 1; other <= 10; other++) {
                report("radar", 2_000 * other + minute, 10 + other, false);
                saved.rows().latE7[saved.size() - 1] += 1_000 * other;
            }
            on(1).copy(List.of(call.toAlert()), true, source, now, REACH);
        }

        assertThat(expired(LongSet.of(9), Identity.NONE)).hasSize(50);
        assertThat(expired(LongSet.of(20), Identity.NONE))
                .as("the eleventh nearest")
                .isEmpty();
    }

    @Test
    void oneSensorsFloodOfCallsNeitherHoldsUpNorPushesOutAnothersCasualty() {
        outlastsAFlood(callOn(7, "dsc"), 110, _ -> "broken");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void noFloodDoesSoToAnAcknowledgedCasualty(int sensors) {
        var call = new AlertDraft(7, Cause.DISTRESS, Priority.EMERGENCY, now, new Alert.Origin(0, 1, now));
        call.track = 7;
        call.sensor = "broken-0";
        call.acknowledged = new Alert.Mark("north-desk", now);
        outlastsAFlood(call.toAlert(), 400, track -> "broken-" + track % sensors);
    }

    @Test
    void norToOneThatNobodyHasAcknowledgedYet() {
        outlastsAFlood(callOn(7, "dsc"), 400, track -> "broken-" + track % 500);
    }

    @Test
    @KnownBug("flood-costs-unacknowledged-casualty")
    void norToOneWhoseCallComesAmidIt() {
        LongStream.range(-200, 0).forEach(track -> earlierCalls.add(callOn(track, "broken" + track)));
        outlastsAFlood(callOn(7, "dsc"), 400, track -> "broken-" + track % 500);
    }

    private void outlastsAFlood(Alert real, int callsARound, LongFunction<String> sensorOf) {
        disks = new FakeDisks(registry, 3, 1 << 15);
        var calls = new ArrayList<Alert>(List.of(real));
        calls.addAll(earlierCalls);
        var source = new CasualtyRecords.Source(this::inReplicas, _ -> List.of());
        var random = new Random(1);
        for (int minute = 0; minute < 120; minute += 5, now += 5 * MINUTE) {
            report("radar", minute, 7, false);
            on(1).copy(calls, true, source, now, REACH);
            for (int more = 0; more < callsARound; more++) {
                long track = 100L + calls.size();
                calls.add(callOn(track, sensorOf.apply(track)));
                // Long names make the flood fill its room.
                int row = saved.rows().add("broken", track, now, random.nextInt(1 << 29), random.nextInt(1 << 29));
                saved.rows().setIdentity(row, "x:" + new BigInteger(300, random).toString(36));
                saved.tracks().add(track);
            }
        }

        assertThat(expired(LongSet.of(7), Identity.NONE))
                .isEqualTo(LongStream.range(0, 10).map(step -> 5 * step).boxed().toList());
        assertThat(expired(LongSet.of(101), Identity.NONE)).isEmpty();
    }

    private Alert callOn(long track, String sensor) {
        var call = new AlertDraft(track, Cause.DISTRESS, Priority.EMERGENCY, now, new Alert.Origin(0, 1, now));
        call.track = track;
        call.sensor = sensor;
        return call.toAlert();
    }

    private CasualtyRecords on(int node) {
        return new CasualtyRecords(registry, disks.on(node));
    }

    private void report(String sensor, long seq, long track, boolean isNamed) {
        int row = saved.rows().add(sensor, seq, now, Degrees.toE7(39), Degrees.toE7(23));
        if (isNamed) {
            saved.rows().setIdentity(row, CASUALTY);
        }
        saved.tracks().add(track);
    }

    private ObservationPage inReplicas(ObservationQuery query) {
        long oldest = now - REACH;
        int[] found = IntStream.range(0, saved.size())
                .filter(row -> saved.rows().time[row]
                                >= Math.max(oldest, query.after().time())
                        && saved.rows().time[row] < query.through().time()
                        && (query.tracks().isEmpty() || query.tracks().contains(saved.track(row)))
                        && (query.identities().isEmpty() || query.identities().contains(saved.rows().identity[row])))
                .toArray();
        return new ObservationPage(saved.pick(found), query.through(), oldest, Gaps.NONE, oldest);
    }

    /** The numbers of those that only the copies can have, read in short pages. */
    private List<Long> expired(LongSet tracks, long identity) {
        var seqs = new ArrayList<Long>();
        ObservationPage.forEach(
                new ObservationQuery(
                        Cursor.before(0), Cursor.before(now - REACH), tracks, identity, "", Bbox.WORLD, 25),
                query -> on(3).addTo(inReplicas(query), query),
                found -> IntStream.range(0, found.size()).forEach(row -> seqs.add(found.rows().seq[row])));
        return seqs;
    }
}
