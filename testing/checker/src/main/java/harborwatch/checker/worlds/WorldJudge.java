package harborwatch.checker.worlds;

import harborwatch.checker.score.Matching;
import harborwatch.checker.worlds.Verdict.Breach;
import harborwatch.checker.worlds.Verdict.Standing;
import harborwatch.checker.worlds.Verdict.Symptom;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.simulator.small.Body;
import harborwatch.simulator.small.Build;
import harborwatch.simulator.small.Scene;
import harborwatch.simulator.small.Sighting;
import harborwatch.simulator.small.Sighting.Worth;
import harborwatch.simulator.small.SmallWorld;
import harborwatch.simulator.world.Plane.Point;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges a small world's picture each second. It asks only for what the reports that have arrived can prove: see
 * {@link Series}. Times are from the start of the run.
 */
final class WorldJudge {
    private static final long ABSENT_MS = 3_000;
    private static final long LEAST_MISPLACED_MS = 5_000;
    private static final long MOST_MISPLACED_MS = 15_000;
    private static final long TWICE_MS = 10_000;
    private static final double SURFACE_GATE_M = 50;
    private static final double AIR_GATE_M = 300;
    /** Small beside the cost of no match, so that as many as possible are matched. */
    private static final double FULL_COST = 0.02;

    private final SmallWorld world;
    private final Map<ReportId, Sighting> sent = new HashMap<>();
    private final Map<Long, Symbol> symbols = new LinkedHashMap<>();
    private final Map<Body, Dossier> dossiers = new LinkedHashMap<>();
    private final List<Breach> breaches = new ArrayList<>();
    private int counted;
    private long secondsOfStrays;
    private long secondsOfSeconds;

    private record ReportId(String sensor, long seq) {}

    private record Drawn(Symbol symbol, Point at) {
        double missM(Body body, long nowMs) {
            return body.at(nowMs).distanceFromKeel(at.x(), at.y(), body.lengthM());
        }

        boolean isFedBy(Body body) {
            return body.equals(symbol.owner());
        }
    }

    WorldJudge(SmallWorld world) {
        this.world = world;
        world.sightings()
                .forEach(one ->
                        sent.put(new ReportId(world.rows().sensor[one.row()], world.rows().seq[one.row()]), one));
        world.scenes().forEach(scene -> scene.bodies().forEach(body -> dossiers.put(body, new Dossier(body))));
    }

    void published(TrackRows rows, Lineage lineage) {
        for (int row = 0; row < rows.size(); row++) {
            symbols.computeIfAbsent(rows.id(row), _ -> new Symbol()).update(rows, row);
        }
        for (int entry = 0; entry < lineage.size(); entry++) {
            Sighting sighting = sent.get(new ReportId(lineage.sensor(entry), lineage.seq(entry)));
            if (sighting != null) {
                Objects.requireNonNull(symbols.get(rows.id(lineage.trackRow(entry))))
                        .addReportOf(sighting.body());
            }
        }
        for (int row = 0; row < rows.size(); row++) {
            if (rows.status(row).isFinal()) {
                symbols.remove(rows.id(row));
            }
        }
    }

    /** Call it once a second. */
    void sample(long nowMs) {
        List<Sighting> all = world.sightings();
        for (; counted < all.size() && all.get(counted).sentMs() + Series.GRACE_MS <= nowMs; counted++) {
            Sighting sighting = all.get(counted);
            if (sighting.body() != null && sighting.worth() != Worth.NOTHING) {
                dossierOf(sighting.body()).add(sighting);
            }
        }
        List<Symbol> shown =
                symbols.values().stream().filter(Symbol::isOnScreen).toList();
        secondsOfStrays += shown.stream().filter(one -> one.owner() == null).count();
        for (Scene scene : world.scenes()) {
            List<Dossier> craft = scene.bodies().stream().map(this::dossierOf).toList();
            craft.forEach(dossier -> dossier.renewClaim(nowMs));
            List<Drawn> drawn = shown.stream()
                    .map(one -> new Drawn(one, one.at(world.startMs() + nowMs, scene.plane())))
                    .toList();
            checkClaims(craft, drawn, scene, nowMs);
            checkDoubles(craft, drawn, scene, nowMs);
        }
    }

    /** A line for each craft and each track, hidden ones too. */
    List<String> picture(long nowMs) {
        var lines = new ArrayList<String>();
        for (Dossier dossier : dossiers.values()) {
            var pose = dossier.body.at(nowMs);
            Claim claim = dossier.claim;
            lines.add(String.format(
                    Locale.ROOT,
                    "%s is at (%.0f, %.0f), velocity (%.1f, %.1f)%s",
                    dossier.body.name(),
                    pose.x(),
                    pose.y(),
                    pose.vx(),
                    pose.vy(),
                    claim == null ? "" : ", and due a track within " + Math.round(claim.reachM()) + " m"));
        }
        Scene home = world.scenes().getFirst();
        symbols.values().forEach(one -> lines.add(one.describe(world.startMs() + nowMs, home.plane())));
        return lines;
    }

    /** A supervisor's order to merge the first two craft that are live, or null if there are not two. */
    @Nullable
    Observations orderWrongMerge(long nowMs, IntBinaryOperator ownerAt) {
        List<Dossier> pair = world.scenes().getFirst().bodies().stream()
                .map(this::dossierOf)
                .filter(one -> one.claim != null
                        && tracksFedBy(one.body).filter(Symbol::isLive).count() == 1)
                .limit(2)
                .toList();
        if (pair.size() < 2) {
            return null;
        }
        pair.getLast().mergeInto(pair.getFirst(), nowMs);
        List<Symbol> tracks = pair.stream()
                .flatMap(one -> tracksFedBy(one.body).filter(Symbol::isLive))
                .toList();
        return tracks.getLast().orderToMergeInto(tracks.getFirst(), world.startMs() + nowMs, ownerAt);
    }

    Verdict verdict() {
        return new Verdict(
                List.copyOf(breaches),
                dossiers.values().stream().collect(Collectors.toMap(one -> one.body.name(), one -> one.standings)),
                secondsOfStrays,
                secondsOfSeconds);
    }

    private Stream<Symbol> tracksFedBy(Body body) {
        return symbols.values().stream().filter(one -> body.equals(one.owner()));
    }

    private Dossier dossierOf(Body body) {
        return Objects.requireNonNull(dossiers.get(body));
    }

    private void checkClaims(List<Dossier> craft, List<Drawn> drawn, Scene scene, long nowMs) {
        var matching = new Matching(drawn.size());
        for (Dossier dossier : craft) {
            Claim claim = dossier.claim;
            for (int index = 0; claim != null && index < drawn.size(); index++) {
                Drawn one = drawn.get(index);
                double share = one.missM(dossier.body, nowMs) / claim.reachM();
                if (share <= 1) {
                    int flaws = (one.isFedBy(dossier.body) ? 0 : 1) + (one.symbol.isLive() ? 0 : 1);
                    matching.offer(index, FULL_COST * (share + flaws) / 3);
                }
            }
            matching.endRow();
        }
        int[] matched = matching.solve();
        for (int row = 0; row < craft.size(); row++) {
            Dossier dossier = craft.get(row);
            Claim claim = dossier.claim;
            if (claim == null) {
                dossier.standings.add(Standing.NOT_STEADILY_REPORTED);
                continue;
            }
            int index = matched[row] == Matching.NONE ? sharedTrack(claim, craft, drawn, matched, nowMs) : matched[row];
            if (index == Matching.NONE) {
                dossier.standings.add(Standing.NOT_SHOWN);
                noteUnshown(dossier, claim, drawn, scene, nowMs);
            } else {
                dossier.standings.add(drawn.get(index).symbol.isLive() ? Standing.LIVE : Standing.UNCONFIRMED);
            }
        }
    }

    private static int sharedTrack(Claim claim, List<Dossier> craft, List<Drawn> drawn, int[] matched, long nowMs) {
        return IntStream.range(0, craft.size())
                .filter(row -> matched[row] != Matching.NONE
                        && drawn.get(matched[row]).missM(claim.body(), nowMs) <= claim.reachM()
                        && !claim.isToldApartFrom(Objects.requireNonNull(craft.get(row).claim)))
                .map(row -> matched[row])
                .findFirst()
                .orElse(Matching.NONE);
    }

    private void noteUnshown(Dossier dossier, Claim claim, List<Drawn> drawn, Scene scene, long nowMs) {
        List<Drawn> own = drawn.stream()
                .filter(one -> one.isFedBy(dossier.body) && one.missM(dossier.body, nowMs) > claim.reachM())
                .toList();
        long allowedMs = own.isEmpty()
                ? ABSENT_MS
                : Math.clamp(claim.intervalMs() + Series.GRACE_MS, LEAST_MISPLACED_MS, MOST_MISPLACED_MS);
        if (dossier.unshown.extendTo(nowMs) > allowedMs) {
            Symptom symptom = own.isEmpty() ? Symptom.ABSENT : Symptom.MISPLACED;
            if (dossier.symptoms.add(symptom)) {
                String details =
                        "due a track within %.0f m%s".formatted(claim.reachM(), tracksOf(dossier.body, scene, nowMs));
                breaches.add(Breach.of(symptom, dossier.body, dossier.unshown.fromMs, details));
            }
        }
    }

    private void checkDoubles(List<Dossier> craft, List<Drawn> drawn, Scene scene, long nowMs) {
        secondsOfSeconds += doubled(craft, drawn, nowMs).size();
        List<Drawn> live = drawn.stream().filter(one -> one.symbol.isLive()).toList();
        for (Dossier dossier : doubled(craft, live, nowMs)) {
            if (dossier.doubled.extendTo(nowMs) > TWICE_MS && dossier.symptoms.add(Symptom.TWICE)) {
                String details = "live twice for over 10 s" + tracksOf(dossier.body, scene, nowMs);
                breaches.add(Breach.of(Symptom.TWICE, dossier.body, dossier.doubled.fromMs, details));
            }
        }
    }

    /** A track stands for the craft that feeds it, or for one that it lies on. One left over doubles its feeder. */
    private static List<Dossier> doubled(List<Dossier> all, List<Drawn> drawn, long nowMs) {
        List<Dossier> craft =
                all.stream().filter(one -> one.body.isPresent(nowMs)).toList();
        List<Drawn> fed = drawn.stream()
                .filter(one -> craft.stream().anyMatch(dossier -> one.isFedBy(dossier.body)))
                .toList();
        var matching = new Matching(craft.size());
        for (Drawn one : fed) {
            for (int column = 0; column < craft.size(); column++) {
                Dossier dossier = craft.get(column);
                double gateM = dossier.body.build() == Build.AIRCRAFT ? AIR_GATE_M : SURFACE_GATE_M;
                double reachM = dossier.claim == null ? gateM : Math.max(gateM, dossier.claim.reachM());
                if (one.isFedBy(dossier.body)) {
                    matching.offer(column, 0);
                } else if (one.missM(dossier.body, nowMs) <= reachM) {
                    matching.offer(column, FULL_COST);
                }
            }
            matching.endRow();
        }
        int[] matched = matching.solve();
        return craft.stream()
                .filter(dossier -> IntStream.range(0, fed.size())
                        .anyMatch(row ->
                                matched[row] == Matching.NONE && fed.get(row).isFedBy(dossier.body)))
                .toList();
    }

    private String tracksOf(Body body, Scene scene, long nowMs) {
        var pose = body.at(nowMs);
        return String.format(Locale.ROOT, "%n    at %d s it is at (%.0f, %.0f)", nowMs / 1000, pose.x(), pose.y())
                + tracksFedBy(body)
                        .limit(4)
                        .map(one -> "\n    " + one.describe(world.startMs() + nowMs, scene.plane()))
                        .collect(Collectors.joining());
    }
}
