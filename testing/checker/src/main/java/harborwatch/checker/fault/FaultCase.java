package harborwatch.checker.fault;

import harborwatch.checker.fault.Rig.Gear;
import harborwatch.checker.live.LiveCluster.Audience;
import harborwatch.checker.live.LiveCluster.Scrutiny;
import harborwatch.checker.live.Officers;
import harborwatch.simulator.scenario.HotSpot;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Sensors;
import harborwatch.simulator.scenario.Storms;
import harborwatch.simulator.scenario.Traffic;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The cases of the fault suite. */
public enum FaultCase {
    CALM((stage, _) -> stage.hold()),
    KILL(Faults::kill),
    HAND_BACK(Faults::killAndHandBack),
    KILL_ALL((stage, _) -> Faults.killAll(stage)),
    REBOOT_ALL((stage, _) -> Faults.rebootAll(stage)),
    PAUSE_1S((stage, node) -> Faults.pause(stage, node, 1_000)),
    PAUSE_10S((stage, node) -> Faults.pause(stage, node, 10_000)),
    PAUSE_2MIN((stage, node) -> Faults.pause(stage, node, 120_000)),
    PARTITION(Faults::partition, Gear.NETWORK),
    ONE_WAY_IN(Faults::deafen, Gear.NETWORK),
    ONE_WAY_OUT(Faults::mute, Gear.NETWORK),
    ONE_LINK(Faults::cutOneLink, Gear.NETWORK),
    PEER_PORT(Faults::block, Gear.NETWORK),
    NARROW_LINKS((stage, _) -> Shortages.narrowLinks(stage), Gear.NETWORK),
    LOSSY_LINKS(Shortages::lossyLinks, Gear.NETWORK),
    STARVED(Shortages::starveFarNode, Gear.NETWORK, Gear.ONE_CORE),
    SLOW_DISK(Faults::slowDisk, Gear.DISKS),
    FULL_DISK(Faults::fullDisk, Gear.DISKS),
    TORN_TAIL((stage, node) -> Faults.damage(stage, node, Faults::tearTails)),
    FLIPPED_LOG_BYTE((stage, node) -> Faults.damage(stage, node, Faults::flipInLog)),
    FLIPPED_STORE_BYTE(Faults::flipInStore),
    EMPTY_DISK((stage, node) -> Faults.damage(stage, node, Faults::wipe)),
    OLD_DISK(Faults::oldDisk),
    EMPTY_DISK_PEER_DOWN((stage, node) -> Faults.forgetBesideStalePeer(stage, node, Faults::wipe)),
    OLD_DISK_PEER_DOWN((stage, node) -> Faults.forgetBesideStalePeer(stage, node, Faults::restoreCopy)),
    CLOCK_AHEAD((stage, node) -> Faults.wrongClock(stage, node, "+1h")),
    CLOCK_BEHIND((stage, node) -> Faults.wrongClock(stage, node, "-1h")),
    TWO_OF_FIVE(Faults::killTwo),
    CONTROLLER_LOST((stage, _) -> Quorums.loseController(stage)),
    SITE_LOST_AMID_CHANGE((stage, _) -> Quorums.loseSiteAmidChange(stage)),
    VOUCH_AFTER_POWER_CUT((stage, _) -> Quorums.vouchAfterPowerCut(stage)),
    MINUTE_WITHOUT_MAJORITY(Quorums::loseMajorityForAMinute),
    SHARD_LOST_UNSEEN((stage, _) -> Quorums.loseShardUnseen(stage)),
    AMID_MOVES((stage, _) -> Faults.killAmidMoves(stage)),
    AMID_CHECKPOINTS((stage, _) -> Faults.killAmidCheckpoints(stage)),
    AMID_STORM((stage, _) -> Faults.killAmidFlush(stage)),
    OVERLOAD((stage, _) -> Faults.overload(stage), Gear.ONE_CORE),
    OVERLOAD_BOTH((stage, _) -> Faults.overloadBoth(stage), Gear.ONE_CORE),
    WHOLE_BRIEF((stage, _) -> Faults.killAsFlushBegins(stage), Gear.TWO_CORES),
    FREEZE_AT_PEAK((stage, _) -> Faults.freezeAsFlushBegins(stage)),
    UPGRADE((stage, _) -> Upgrades.forwardBackAndForward(stage), Gear.EARLIER_RELEASE),
    UPGRADE_AMID_KILLS((stage, _) -> Upgrades.amidKills(stage), Gear.EARLIER_RELEASE),
    RANDOM((stage, _) -> drawFaults(stage), Gear.NETWORK, Gear.DISKS);

    /** Their reports are well within half of what three nodes of one core can take. */
    private static final int MODEST_OBJECTS = 12_000;

    @SuppressWarnings("ImmutableEnumChecker") // Lambdas without state.
    private final Script script;

    @SuppressWarnings("ImmutableEnumChecker") // An unmodifiable set.
    private final Set<Gear> gear;

    private interface Script {
        void run(Stage stage, int victim) throws IOException, InterruptedException;
    }

    FaultCase(Script script, Gear... gear) {
        this.script = script;
        this.gear = Set.of(gear);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    Layout layout() {
        return switch (this) {
            case TWO_OF_FIVE -> Layout.of(5);
            case CONTROLLER_LOST -> Quorums.SEVEN;
            case SHARD_LOST_UNSEEN -> Quorums.SEVEN_WITH_THREE_COPIES;
            case SITE_LOST_AMID_CHANGE -> Quorums.THREE_SITES;
            default -> Layout.of(3);
        };
    }

    Set<Gear> gear() {
        return gear;
    }

    /** The load that this case needs. */
    Scenario adapt(Scenario scenario) {
        return switch (this) {
            case AMID_MOVES -> scenario.with(new HotSpot(0, scenario.traffic().lengthM() * 0.6, 12_000));
            case AMID_STORM, RANDOM -> scenario.with(Storms.USUAL.firstEndingAt(Faults.STORM_ENDS_MS));
            case OVERLOAD, STARVED -> scenario.traffic().objects() > MODEST_OBJECTS ? modest(scenario) : scenario;
            case WHOLE_BRIEF, FREEZE_AT_PEAK ->
                scenario.storms().equals(Storms.NONE) ? scenario.with(Storms.USUAL) : scenario;
            default -> scenario;
        };
    }

    /** Who reads in this case. The whole brief has 200 officers unless others were asked for, and nothing else but a stream. */
    Audience adapt(Audience audience, List<Scenario> coasts) {
        return this == WHOLE_BRIEF
                ? new Audience(
                        audience.format(),
                        Scrutiny.STREAM,
                        audience.checkedView(),
                        audience.officers().isEmpty() ? Officers.boxes(coasts, 200) : audience.officers())
                : audience;
    }

    void play(Stage stage) throws IOException, InterruptedException {
        script.run(stage, stage.busiest());
    }

    private static Scenario modest(Scenario full) {
        Traffic traffic = Traffic.mixed(MODEST_OBJECTS);
        Sensors sensors =
                Sensors.along(traffic.lengthM()).withPrefix(full.sensors().prefix());
        return new Scenario(
                full.seed(),
                full.coast(),
                full.site(),
                traffic,
                sensors,
                full.quirks(),
                full.storms(),
                full.hotSpot(),
                full.mishaps());
    }

    private static void drawFaults(Stage stage) throws IOException, InterruptedException {
        List<FaultCase> choice = List.of(
                KILL,
                KILL,
                KILL_ALL,
                REBOOT_ALL,
                PAUSE_1S,
                PAUSE_10S,
                PARTITION,
                ONE_WAY_IN,
                ONE_WAY_OUT,
                ONE_LINK,
                PEER_PORT,
                SLOW_DISK,
                FULL_DISK,
                TORN_TAIL,
                FLIPPED_LOG_BYTE,
                FLIPPED_STORE_BYTE,
                EMPTY_DISK,
                OLD_DISK);
        while (stage.trial.elapsedMs() < stage.plan.randomS() * 1000L) {
            FaultCase drawn = choice.get(stage.random.nextInt(choice.size()));
            drawn.script.run(stage, 1 + stage.random.nextInt(stage.rig.nodes().size()));
            Thread.sleep(stage.random.nextLong(stage.plan.holdS() * 1000L, stage.plan.holdS() * 3000L));
            stage.noteFootprint();
        }
    }
}
