package harborwatch.simulator.small;

import harborwatch.model.Observations;
import harborwatch.simulator.scenario.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A few craft at sea or in the air, the sensors that watch them, and every report of a run of some minutes. */
public final class SmallWorld {
    private static final double METRES_PER_DEGREE = 111_000;

    private final Setting setting;
    private final Dice dice;
    private final long durationMs;
    private final boolean hasWrongMerge;
    private final Observations rows = new Observations();
    private final List<Scene> scenes = new ArrayList<>();
    private final List<Part> parts = new ArrayList<>();
    private final List<Sighting> sightings;
    private boolean hasAircraft;

    private record Part(Dice dice, Supplier<String> description) {}

    public SmallWorld(Recipe recipe, Setting setting) {
        this.setting = setting;
        dice = new Dice(recipe, "");
        durationMs = 1000L * (dice.chance(0.15) ? dice.nextInt(400, 900) : dice.nextInt(120, 300));
        hasWrongMerge = dice.suffers(Effect.WRONG_MERGE);
        drawHome();
        if (dice.suffers(Effect.FAR_COAST)) {
            addCoast("far-", "far-radar", dice.of("far").scale(190_000, 3_000_000), 3, durationMs);
        }
        if (setting.withStrangers()) {
            addCoast("strange-", "strange-radar", 3_500_000, 3, durationMs);
        }
        sightings = scenes.stream()
                .flatMap(scene -> scene.sightings().stream())
                .sorted(Comparator.comparingLong(Sighting::seenMs))
                .collect(Collectors.toCollection(ArrayList::new));
        var counters = new HashMap<String, Long>();
        sightings.forEach(one -> rows.seq[one.row()] = counters.merge(rows.sensor[one.row()], 1L, Long::sum));
        sightings.sort(Comparator.comparingLong(Sighting::sentMs));
    }

    public long startMs() {
        return setting.startMs();
    }

    public long durationMs() {
        return durationMs;
    }

    /** As the seed draws it, whatever the recipe leaves out. */
    public boolean hasAircraft() {
        return hasAircraft;
    }

    /** Whether a supervisor is to merge two craft's tracks now. */
    public boolean isTimeForWrongMerge(long nowMs) {
        return hasWrongMerge && nowMs == durationMs / 3_000 * 1_000;
    }

    /** The first is the world's own place, and any others are far from it. */
    public List<Scene> scenes() {
        return scenes;
    }

    /** In the order in which they arrive. */
    public List<Sighting> sightings() {
        return sightings;
    }

    public Observations rows() {
        return rows;
    }

    /** The names of its craft and sensors, which a {@link Recipe} can leave out. */
    public List<String> partNames() {
        return parts.stream().map(part -> part.dice.name()).toList();
    }

    public List<Effect> effects() {
        return Stream.concat(Stream.of(dice), parts.stream().map(Part::dice))
                .flatMap(one -> one.suffered().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** A line for each craft and sensor. Places are metres east and north in their scene. */
    public List<String> describe() {
        return parts.stream().map(part -> part.description.get()).toList();
    }

    /** Notes a craft or a sensor, unless the recipe leaves it out. */
    boolean includes(Dice part, Supplier<String> description) {
        return !part.isLeftOut() && parts.add(new Part(part, description));
    }

    int addRow(String sensor, long statedMs, int latE7, int lonE7) {
        return rows.add(setting.sensorPrefix() + sensor, 0, setting.startMs() + statedMs, latE7, lonE7);
    }

    private void drawHome() {
        double theme = dice.nextDouble();
        List<Build> choice = theme < 0.55
                ? List.of(Build.SHIP, Build.BOAT)
                : theme < 0.75 ? List.of(Build.AIRCRAFT) : List.of(Build.values());
        hasAircraft = choice.contains(Build.AIRCRAFT);
        int count = dice.chance(0.05) ? dice.nextInt(10, 25) : dice.nextInt(1, 7);
        var home = new Scene(this, dice, setting.site(), Math.sqrt(count) * dice.scale(150, 2_000));
        scenes.add(home);
        home.launch(Stream.generate(() -> choice.get(dice.nextInt(choice.size())))
                .limit(count)
                .toList());
        int radars = new int[] {0, 1, 1, 1, 1, 2, 2, 3}[dice.nextInt(8)];
        home.listen(radars > 0 && dice.chance(0.15) ? 0 : dice.nextInt(1, 4));
        for (int index = 0; index < radars; index++) {
            Dice radar = dice.part("radar-" + index);
            boolean watchesAir =
                    hasAircraft && (choice.size() == 1 || radar.of("air").chance(0.3));
            long fromMs = 0;
            if (index == 0 && !radar.isLeftOut() && radar.suffers(Effect.MOVED_FROM_AFAR)) {
                fromMs = durationMs / 2;
                addCoast("former-", radar.name(), -radar.of("former").scale(200_000, 3_000_000), 15, fromMs - 10_000);
            }
            home.scan(radar, radar.name(), watchesAir, fromMs, durationMs);
        }
    }

    /** Its distance is to the north, or to the south if negative, and goes over the pole if it must. */
    private void addCoast(String prefix, String radar, double northM, int ships, long radarUntilMs) {
        double latDeg = setting.site().latDeg() + northM / METRES_PER_DEGREE;
        double lonDeg = setting.site().lonDeg();
        var site = Math.abs(latDeg) <= 90
                ? new Site(latDeg, lonDeg, 90)
                : new Site(Math.copySign(180, latDeg) - latDeg, Math.IEEEremainder(lonDeg + 180, 360), 90);
        Dice own = dice.part(prefix);
        var scene = new Scene(this, own, site, 4_000);
        scenes.add(scene);
        scene.launch(Stream.generate(() -> Build.BOAT).limit(ships).toList());
        scene.listen(1);
        scene.scan(own.part(prefix + "radar"), radar, false, 0, radarUntilMs);
    }
}
