package harborwatch.services.holds;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.history.Chunk;
import harborwatch.history.Point;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.ObservationPage;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.model.UntrackedReport;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCodec;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Priority;
import harborwatch.services.Json;
import harborwatch.services.fakes.FakeNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HoldsTest {
    private static final long HOUR = 3_600_000;
    private static final long RAISED = 500_000 * HOUR + 5;

    private final FakeNode node = new FakeNode();
    private final Holds holds = new Holds(node);
    private final List<Point> trail = new ArrayList<>();
    private final DistressHolds distress = new DistressHolds(
            node,
            (_, span) -> CompletableFuture.completedFuture(trail.stream()
                    .filter(point -> span.contains(point.time()))
                    .map(point -> Casualties.boxAt(10 * point.latE6(), 10 * point.lonE6()))
                    .toList()));
    private final AlertDraft call =
            new AlertDraft(10, Cause.DISTRESS, Priority.EMERGENCY, RAISED, new Alert.Origin(0, 1, RAISED));

    @Test
    void distressIsHeldOnceItHasAPlaceAndUntilAnHourAfterItIsClosed() {
        assertThat(heldAt(RAISED)).isEmpty();
        call.place = new Place(Degrees.toE7(60), Degrees.toE7(179.99), 5);
        assertThat(heldAt(RAISED + 30 * HOUR)).singleElement().satisfies(hold -> {
            assertThat(hold.extent().period().encloses(new Period(RAISED - HOUR, RAISED + 31 * HOUR)))
                    .isTrue();
            assertThat(hold.extent().box().contains(Degrees.toE7(60.08), Degrees.toE7(-179.85)))
                    .isTrue();
            assertThat(hold.extent().box().contains(Degrees.toE7(60), Degrees.toE7(179.7)))
                    .isFalse();
        });

        call.closed = new Alert.Mark("north-desk", RAISED + 31 * HOUR);
        assertThat(heldAt(RAISED + 90 * HOUR)).extracting(Holds.Hold::to).containsExactly(RAISED + 32 * HOUR);
        distress.follow(List.of(), true, RAISED + 99 * HOUR);
        assertThat(holds.all().join()).as("it outlives its alert").hasSize(1);
    }

    @Test
    void whatASupervisorHasChangedOrReleasedStaysSo() {
        call.place = new Place(0, 0, 5);
        var changed = new Holds.Hold(
                heldAt(RAISED).getFirst().id(), new Extent(Bbox.WORLD, new Period(1, 2)), null, "lead", RAISED);
        holds.put(changed).join();
        assertThat(heldAt(RAISED + 5 * HOUR)).containsExactly(changed);

        holds.release(changed.id(), RAISED + 5 * HOUR).join();
        distress.follow(List.of(), false, RAISED + 6 * HOUR);
        assertThat(heldAt(RAISED + 9 * HOUR)).isEmpty();
    }

    @Test
    void allOfACasualtysWayIsHeldThoughNobodyLookedMeanwhile() {
        call.track = 7;
        call.place = new Place(Degrees.toE7(39), Degrees.toE7(179), 5);
        heldAt(RAISED);
        for (int minute = 0; minute < 1_800; minute++) {
            trail.add(pointAt(
                    RAISED + minute * 60_000L, 39 + minute * 0.002, Math.IEEEremainder(179 + minute * 0.002, 360)));
        }
        call.closed = new Alert.Mark("north-desk", RAISED + 25 * HOUR);
        IntStream.range(0, 3).forEach(_ -> heldAt(RAISED + 30 * HOUR));

        List<Holds.Hold> held = heldAt(RAISED + 30 * HOUR);
        assertThat(held).hasSizeBetween(3, 5);
        assertThat(trail.subList(0, 1_501)).allMatch(point -> covers(held, point));
        assertThat(covers(held, trail.getLast())).isFalse();
    }

    @Test
    void holdsOnlyGrowAndAFarPositionGetsItsOwn() {
        call.place = new Place(Degrees.toE7(39), Degrees.toE7(23), 5);
        heldAt(RAISED + 5 * HOUR);
        call.place = new Place(Degrees.toE7(-39), Degrees.toE7(23), 5);

        List<Holds.Hold> held = heldAt(RAISED - 3 * HOUR);
        assertThat(covers(held, pointAt(RAISED + 5 * HOUR, 39, 23))).isTrue();
        assertThat(covers(held, pointAt(RAISED, -39, 23))).isTrue();
        assertThat(covers(held, pointAt(RAISED, 0, 23))).isFalse();
    }

    @Test
    void aLateCallIsHeldFromItsOwnTime() {
        call.place = new Place(0, 0, 5);
        call.calledMs = RAISED - 2 * HOUR;
        assertThat(heldAt(RAISED)).extracting(Holds.Hold::from).containsExactly(RAISED - 3 * HOUR);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 9_100})
    void falseCallsLeaveNoCallUnheldAndGoInSmallEdits(int sensors) {
        var calls = new ArrayList<Alert>();
        for (int each = 0; each < 9_100; each++) {
            var one = new AlertDraft(100 + each, Cause.DISTRESS, Priority.EMERGENCY, RAISED, call.origin);
            one.sensor = "flood-" + each % sensors;
            one.place = new Place(500_000_000 + each / 100 * 500_000, each % 100 * 1_000_000, 5);
            one.closed = new Alert.Mark("north-desk", RAISED);
            calls.add(one.toAlert());
        }
        var sizes = new ArrayList<>(List.of(0));
        node.watch(Holds.TABLE, () -> sizes.add(node.table(Holds.TABLE).size()));
        distress.follow(calls, true, RAISED);
        assertThat(IntStream.range(1, sizes.size()))
                .allMatch(edit -> sizes.get(edit) - sizes.get(edit - 1) <= DistressHolds.MOST_IN_AN_EDIT);

        call.sensor = "cape";
        call.place = new Place(Degrees.toE7(38), Degrees.toE7(24), 5);
        calls.add(call.toAlert());
        distress.follow(calls, true, RAISED);
        List<Holds.Hold> held = holds.all().join();
        assertThat(held).hasSize(sensors == 1 ? 6_001 : 9_000);
        assertThat(covers(held, pointAt(RAISED, 38, 24))).isTrue();
        assertThat(covers(held, pointAt(RAISED, 54.5, 9.9))).isTrue();

        List<Holds.Hold> shared =
                held.stream().filter(hold -> hold.shared() != null).toList();
        shared.forEach(hold -> holds.release(hold.id(), RAISED + 1).join());
        distress.follow(calls, true, RAISED);
        assertThat(covers(holds.all().join(), pointAt(RAISED, 38, 24))).isTrue();
    }

    @Test
    void releasedHoldsTakeNoRoom() {
        node.tables.put(
                Holds.TABLE,
                IntStream.range(0, Holds.MOST)
                        .mapToObj(each -> "distress-f" + each)
                        .collect(Collectors.toMap(
                                id -> id,
                                id -> Json.MAPPER.writeValueAsString(
                                        new Holds.Hold(id, Extent.ALL, null, "", 0).releasedAt(0)))));
        assertThat(holds.hasRoomFor("grounding")).isTrue();
        call.place = new Place(0, 0, 5);
        assertThat(heldAt(RAISED)).hasSize(1);
    }

    @Test
    void aHoldThatGetsANoteGoesOnFollowingItsCasualty() {
        call.place = new Place(0, 0, 5);
        Holds.Hold first = heldAt(RAISED).getFirst();
        holds.place(new Holds.Hold(first.id(), first.extent(), "case 12", "lead", RAISED))
                .join();

        call.place = new Place(Degrees.toE7(0.3), 0, 5);

        assertThat(heldAt(RAISED + 5 * HOUR))
                .singleElement()
                .returns("case 12", Holds.Hold::note)
                .matches(hold -> covers(List.of(hold), pointAt(RAISED + 5 * HOUR, 0.3, 0)));
    }

    @Test
    void aCasualtysWayIncludesItsTrackFromBeforeAGap() {
        call.track = 7;
        call.identity = "mmsi:240000123";
        var ended = new TrackRows();
        ended.setHead(ended.add(6), 9, Status.ENDED, Kind.VESSEL, 0);
        ended.setPosition(0, RAISED - HOUR / 2, 0, 0, 5, Float.NaN);
        ended.setIdentity(0, Identity.mmsi(240_000_123), null);

        assertThat(Casualties.tracksOf(
                        call.toAlert(),
                        new Period(RAISED - HOUR, RAISED),
                        _ -> List.of(new Chunk(0, 1, ended, List.of(), List.of()))))
                .containsExactlyInAnyOrder(6L, 7L);
    }

    @Test
    void theHourOfFlightBeforeTheCallIsHeld() {
        call.track = 7;
        call.place = new Place(Degrees.toE7(39), Degrees.toE7(23), 5);
        IntStream.rangeClosed(-60, 0)
                .forEach(minute -> trail.add(pointAt(RAISED + minute * 60_000L, 39 + minute * 0.14, 23)));
        List<Holds.Hold> held = heldAt(RAISED);
        assertThat(trail).allMatch(point -> covers(held, point));
    }

    @Test
    void aCasualtyWithNoTrackIsHeldWhereItCalledFromAndWhereSatellitesHeardIt() {
        call.identity = "mmsi:240000123";
        call.place = new Place(Degrees.toE7(39), Degrees.toE7(23), 5);
        call.otherPlaces.add(Bbox.ofDegrees(23, 39.3, 23, 39.3));
        var saved = new TrackedObservations();
        UntrackedReport.setLate(
                saved.rows(),
                saved.rows().add("satellite", 1, RAISED - HOUR, Degrees.toE7(38.7), Degrees.toE7(23)),
                RAISED);
        saved.tracks().add(0);
        new DistressHolds(
                        node,
                        (alert, span) -> CompletableFuture.completedFuture(Casualties.latePositionsOf(
                                alert, span, query -> new ObservationPage(saved, query.through(), 0, Gaps.NONE, 0))))
                .follow(List.of(AlertCodec.decode(AlertCodec.encode(call.toAlert()))), true, RAISED);
        assertThat(List.of(38.7, 39.0, 39.3)).allMatch(lat -> covers(holds.all().join(), pointAt(RAISED, lat, 23)));
    }

    private static Point pointAt(long time, double lat, double lon) {
        return new Point(time, Degrees.toE7(lat) / 10, Degrees.toE7(lon) / 10, 0, 0, 0, null);
    }

    private static boolean covers(List<Holds.Hold> held, Point point) {
        Bbox around =
                new Bbox(10 * point.lonE6(), 10 * point.latE6(), 10 * point.lonE6(), 10 * point.latE6()).widened(0.085);
        return held.stream()
                .anyMatch(hold -> hold.extent().encloses(new Extent(around, new Period(point.time(), point.time()))));
    }

    private List<Holds.Hold> heldAt(long now) {
        distress.follow(List.of(call.toAlert()), true, now);
        return holds.all().join();
    }
}
