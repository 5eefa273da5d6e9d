package harborwatch.stream.shard;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.Succession;
import harborwatch.model.TableRow;
import harborwatch.model.TrackRows;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.tracking.Handoff;
import harborwatch.tracking.Step;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * What a shard that may have lost records does about all that those could have published: its tracks, and the transfers that were
 * on their way to it. Any of the tracks may have ended there, so each is merged into one with a new id. The reports are
 * applied here, and not passed on: no new stream begins until that is done, and one that had the lost records cannot go on.
 *
 * @param inFlight by sender, the last transfer that the lost records may have taken
 * @param confirmed by sender, the last that they are known to have taken
 * @param relayed by sender, the last that they took and may have passed on a report of. Its reports are lost with them, or applied.
 * @param newestElsewhere by track, the highest version that another shard has
 * @param isProven if not, it may well be that nothing was lost
 */
public record Repair(
        ShardCounters inFlight,
        ShardCounters confirmed,
        ShardCounters relayed,
        Long2LongMap newestElsewhere,
        long versionSkip,
        boolean isProven) {
    public static final Repair NONE = new Repair(
            ShardCounters.ZERO, ShardCounters.ZERO, ShardCounters.ZERO, new Long2LongOpenHashMap(), 0, false);

    private static final double RESTING_MPS = 0.5;

    public boolean isDoneBy(ShardCounters received) {
        for (int sender = 0; sender < inFlight.shardLimit(); sender++) {
            if (received.get(sender) < inFlight.get(sender)) {
                return false;
            }
        }
        return true;
    }

    /** Playback lists a new id only from its first report, which a casualty may never send, and a ship at rest only after minutes. */
    private boolean keepsItsId(TrackRows tracks, int row) {
        return Condition.emergency(tracks.condition(row)) != Emergency.NONE
                || (!isProven && Math.hypot(tracks.eastMps(row), tracks.northMps(row)) < RESTING_MPS);
    }

    /** The part of the repair that falls in one record. */
    public final class Part {
        private final LongSupplier newTrackIds;
        private final TrackRows merged = new TrackRows(0);

        public Part(LongSupplier newTrackIds) {
            this.newTrackIds = newTrackIds;
        }

        /** What the tracker gets for a handoff. */
        public Handoff screen(Delivery delivery, Handoff handoff) {
            if (delivery.transfer().number() > inFlight.get(delivery.fromShard())) {
                return handoff;
            }
            TrackRows tracks = handoff.tracks();
            TrackRows current = Salvage.part(tracks, row -> isNewest(tracks, row));
            boolean wasTaken = delivery.transfer().number() <= relayed.get(delivery.fromShard());
            return Handoff.lastHop(renumber(current), wasTaken ? new Observations(0) : handoff.forwarded());
        }

        /** The rows of a transfer, without those of the tracks that {@link #screen} leaves out: they went on with them. */
        public List<TableRow> screenRows(Delivery delivery, Cargo cargo) {
            if (delivery.transfer().number() > inFlight.get(delivery.fromShard())
                    || !(cargo instanceof Cargo.Tracks sent)) {
                return cargo.rows();
            }
            TrackRows tracks = sent.handoff().tracks();
            var passedOn = new LongOpenHashSet();
            for (int row = 0; row < tracks.size(); row++) {
                if (!isNewest(tracks, row)) {
                    passedOn.add(tracks.id(row));
                }
            }
            return cargo.rows().stream()
                    .filter(row -> !passedOn.contains(row.track()))
                    .toList();
        }

        private boolean isNewest(TrackRows tracks, int row) {
            return tracks.version(row) >= newestElsewhere.get(tracks.id(row));
        }

        public TrackRows renumber(TrackRows tracks) {
            var newIds = new Long2LongOpenHashMap();
            TrackRows raised = tracks.copy();
            for (int row = 0; row < tracks.size(); row++) {
                if (keepsItsId(tracks, row)) {
                    raised.setHead(
                            row,
                            tracks.version(row) + versionSkip,
                            tracks.status(row),
                            tracks.kind(row),
                            tracks.flags(row));
                    continue;
                }
                newIds.put(tracks.id(row), newTrackIds.getAsLong());
                int last = merged.add(tracks, row);
                merged.setHead(
                        last,
                        tracks.version(row) + versionSkip,
                        Status.MERGED,
                        tracks.kind(row),
                        tracks.flags(row) & ~TrackRows.FLAG_UNCONFIRMED);
                merged.forgetPrivate(last);
                merged.setMergedInto(last, newIds.get(tracks.id(row)));
            }
            return raised.renumbered(id -> newIds.getOrDefault(id, id));
        }

        /** Adds each new id, by the old one. */
        public void listNewIds(Long2LongMap newIds) {
            for (int row = 0; row < merged.size(); row++) {
                newIds.put(merged.id(row), merged.mergedInto(row));
            }
        }

        /** Adds the old ids' last rows, and their successors. */
        public void finish(Step step) {
            for (int row = 0; row < merged.size(); row++) {
                step.changes().add(merged, row);
                step.successions().add(new Succession(merged.id(row), merged.mergedInto(row)));
            }
        }
    }
}
