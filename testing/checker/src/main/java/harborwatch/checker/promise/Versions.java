package harborwatch.checker.promise;

import harborwatch.model.Bbox;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame.Updates;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the order of each track's updates on every stream, and that no read goes back on any of them. */
final class Versions {
    private static final long ENDED_KEPT_MS = 180_000;
    /** A missing track is excused by an update that hid or moved it, which the streams get this long to bring. */
    private static final long EXCUSE_DUE_MS = 70_000;

    private static final int AWKWARD_TRACKS = 4_096;

    private final Long2ObjectOpenHashMap<History> tracks = new Long2ObjectOpenHashMap<>();
    private final List<Absence> absences = new ArrayList<>();
    /** Tracks that were live, and have lately changed shard or left the picture. Reads by id go wrong with these. */
    private final long[] awkward = new long[AWKWARD_TRACKS];

    private final Findings findings;
    private final Bbox harbor;
    private final long startMs;

    @SuppressWarnings("unused") // Keeps the compiler from dropping the reads that warm the cache.
    private long touched;

    private long awkwardCount;
    private long pickedCount;

    private static final class History {
        final long[] versionByWitness = new long[Witness.MOST];
        long newest = -1;
        long newestContent;
        boolean newestIsLive;
        long lastNotLive = -1;
        long lastOutsideHarbor = -1;
        long firstStreamed = Long.MAX_VALUE;
        long finalVersion = Long.MAX_VALUE;
        long endedMs = Long.MAX_VALUE;
        int witnessed;
        int shard;
        boolean wasLive;

        /** Whether the streams show the track in a read's extent from this version on, as far as they have come. */
        boolean staysIn(Extent extent, long version) {
            return lastNotLive < version
                    && switch (extent) {
                        case WORLD -> true;
                        case HARBOR -> firstStreamed <= version && lastOutsideHarbor < version;
                        case SOME -> false;
                    };
        }
    }

    private record Absence(String reader, Extent extent, long track, long liveVersion, long noticedMs) {}

    Versions(Findings findings, Bbox harbor, long startMs) {
        this.harbor = harbor;
        this.findings = findings;
        this.startMs = startMs;
    }

    void published(Witness witness, Updates updates, long nowMs) {
        long epochBefore = witness.epochByShard.get(updates.shard());
        witness.epochByShard.put(updates.shard(), Math.max(epochBefore, updates.epoch()));
        if (updates.epoch() < epochBefore) {
            findings.add(Breach.EPOCH_WENT_DOWN, () -> origin(witness, updates, nowMs) + " after epoch " + epochBefore);
        }
        // The look-ups come first, in loops so short that their cache misses overlap.
        TrackRows rows = updates.tracks();
        @Nullable History[] known = new History[rows.size()];
        for (int row = 0; row < known.length; row++) {
            known[row] = tracks.get(rows.id(row));
        }
        for (History history : known) {
            touched += history == null ? 0 : history.versionByWitness[witness.number] + history.endedMs;
        }
        for (int row = 0; row < known.length; row++) {
            History history = known[row];
            check(witness, history == null ? historyOf(rows.id(row)) : history, updates, row, nowMs);
        }
    }

    /** The newest version of each track that any client has seen, negated if the track was not live in it. */
    Long2LongMap seenSoFar() {
        var seen = new Long2LongOpenHashMap(tracks.size());
        tracks.long2ObjectEntrySet().fastForEach(entry -> {
            History history = entry.getValue();
            seen.put(entry.getLongKey(), history.newestIsLive ? history.newest : ~history.newest);
        });
        return seen;
    }

    /** Checks the live tracks of a read against what had been seen before it began. */
    void read(String reader, Long2LongMap before, Long2LongMap shown, Extent extent, long nowMs) {
        shown.forEach((track, version) -> {
            long seen = before.getOrDefault((long) track, 0);
            if (seen < 0 ? version <= ~seen : version < seen) {
                findings.add(
                        Breach.STALE_READ,
                        () -> "%s showed track %s at version %d at %s; version %d%s had been seen"
                                .formatted(
                                        reader,
                                        TrackRows.idText(track),
                                        version,
                                        Judge.moment(nowMs - startMs),
                                        seen < 0 ? ~seen : seen,
                                        seen < 0 ? ", not live," : ""));
            }
            History history = historyOf(track);
            if (version > history.newest) {
                history.newest = version;
                history.newestIsLive = true;
                history.newestContent = 0;
            }
        });
        before.forEach((track, seen) -> {
            if (seen >= 0
                    && !shown.containsKey((long) track)
                    && historyOf(track).staysIn(extent, seen)) {
                absences.add(new Absence(reader, extent, track, seen, nowMs));
            }
        });
    }

    /** Some tracks to read by id, each with the newest version that any client has seen. */
    Long2LongMap pickTracks(int count) {
        var picked = new Long2LongOpenHashMap();
        for (int i = 0; i < count && awkwardCount > 0; i++) {
            long id =
                    awkward[Math.floorMod(HashCommon.mix(++pickedCount), (int) Math.min(awkwardCount, AWKWARD_TRACKS))];
            History history = tracks.get(id);
            if (history != null) {
                picked.put(id, history.newest);
            }
        }
        return picked;
    }

    void forgetOld(long nowMs) {
        judgeAbsencesBefore(nowMs - EXCUSE_DUE_MS);
        tracks.values().removeIf(history -> history.endedMs < nowMs - ENDED_KEPT_MS);
    }

    void judgeAbsencesBefore(long timeMs) {
        absences.removeIf(absence -> {
            if (absence.noticedMs() < timeMs
                    && historyOf(absence.track()).staysIn(absence.extent(), absence.liveVersion())) {
                findings.add(
                        Breach.STALE_READ,
                        () -> "%s lacked live track %s at %s; version %d had been seen"
                                .formatted(
                                        absence.reader(),
                                        TrackRows.idText(absence.track()),
                                        Judge.moment(absence.noticedMs() - startMs),
                                        absence.liveVersion()));
            }
            return absence.noticedMs() < timeMs;
        });
    }

    private void check(Witness witness, History history, Updates updates, int row, long nowMs) {
        TrackRows rows = updates.tracks();
        long version = rows.version(row);
        long before = history.versionByWitness[witness.number];
        long content = contentOf(updates, row);
        if ((history.witnessed & 1 << witness.number) != 0 && version <= before) {
            report(Breach.VERSION_NOT_HIGHER, witness, updates, row, "after version " + before, nowMs);
        } else if (version > history.finalVersion) {
            report(Breach.UPDATE_AFTER_END, witness, updates, row, "after final " + history.finalVersion, nowMs);
        } else if (version == history.newest && history.newestContent != 0 && content != history.newestContent) {
            report(Breach.STREAMS_DIFFER, witness, updates, row, "unlike that version elsewhere", nowMs);
        }
        history.witnessed |= 1 << witness.number;
        history.versionByWitness[witness.number] = version;
        Status status = rows.status(row);
        if (version >= history.newest) {
            if (history.wasLive
                    && version > history.newest
                    && (history.shard != updates.shard() || status != Status.LIVE)) {
                awkward[(int) (awkwardCount++ % AWKWARD_TRACKS)] = rows.id(row);
            }
            history.wasLive |= status == Status.LIVE;
            history.shard = updates.shard();
            history.newest = version;
            history.newestContent = content;
            history.newestIsLive = status == Status.LIVE;
        }
        if (status != Status.LIVE) {
            history.lastNotLive = Math.max(history.lastNotLive, version);
        }
        history.firstStreamed = Math.min(history.firstStreamed, version);
        if (!harbor.contains(rows.latE7(row), rows.lonE7(row))) {
            history.lastOutsideHarbor = Math.max(history.lastOutsideHarbor, version);
        }
        if (status.isFinal()) {
            history.finalVersion = Math.min(history.finalVersion, version);
            history.endedMs = nowMs;
        }
    }

    private History historyOf(long track) {
        return tracks.computeIfAbsent(track, (long _) -> new History());
    }

    /** A hash of the fields that the JSON and the binary stream give exactly alike. One that held a row back gives it a later {@code epoch}. */
    private static long contentOf(Updates updates, int row) {
        TrackRows rows = updates.tracks();
        long hash = HashCommon.mix(updates.committedEpoch() << 32
                ^ (long) updates.shard() << 8
                ^ rows.status(row).ordinal());
        hash = HashCommon.mix(hash ^ rows.time(row));
        return HashCommon.mix(hash ^ (long) rows.latE7(row) << 32 ^ rows.lonE7(row));
    }

    private void report(Breach breach, Witness witness, Updates updates, int row, String what, long nowMs) {
        TrackRows rows = updates.tracks();
        findings.add(
                breach,
                () -> "%s: track %s, version %d (%s), %s"
                        .formatted(
                                origin(witness, updates, nowMs),
                                TrackRows.idText(rows.id(row)),
                                rows.version(row),
                                rows.status(row).label(),
                                what));
    }

    private String origin(Witness witness, Updates updates, long nowMs) {
        return "%s at %s, from shard %d, epoch %d"
                .formatted(witness.name(), Judge.moment(nowMs - startMs), updates.shard(), updates.epoch());
    }
}
