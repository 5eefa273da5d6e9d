package harborwatch.tracking.state;

import harborwatch.model.FormatException;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.tracking.existence.Foresight;
import harborwatch.tracking.existence.Removal;
import harborwatch.tracking.existence.Suspicion;
import harborwatch.tracking.filtering.Gaussian;
import harborwatch.tracking.filtering.StatedVelocity;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.sensor.Report;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Packs a track into a row, and back. The memo holds the covariance as a Cholesky factor in half floats, which is
 * a valid covariance however it is rounded.
 *
 * <pre>
 * memo 0  factor xx, yx, yy, ux
 *      1  factor uy, uu, vx, vy
 *      2  factor vu, vv; birth time (32 bits)
 *      3  bytes: format and stillness, agility, score, hits and usual gap, misses and flags, identity interval; false velocity (1), identity age (15)
 * </pre>
 *
 * A nameless track has its {@link Foresight} in place of the identity interval.
 *
 * <p>A track that a supervisor has corrected, or that is or just was in distress, has more to keep, and so keeps a round covariance:
 *
 * <pre>
 * memo 0  the id that was removed if it is suppressed, and else the identity that its transponder sends
 *      1  the id that it was merged into if it is suppressed, and else the time of its last signal or cancellation (42),
 *         and how long before that the newest was made (22)
 *      2  bytes: position error, velocity error; the survivor's shard, or a casualty's flags and episode (16); birth time (32)
 *      3  as above, with format 2, or 4 for a relic
 * </pre>
 *
 * A track that was merged away also keeps its first gap to the survivor, with format 3:
 *
 * <pre>
 * memo 2  the two errors; 12 bits each: the survivor's shard, the second of birth, the gap east and north in 4 m
 * </pre>
 */
public final class RowCodec {
    private static final int FORMAT = 1;
    private static final int CORRECTED_FORMAT = TrackRows.CORRECTED_MEMO;
    private static final int MERGED_FORMAT = 3;
    private static final int RELIC_FORMAT = TrackRows.RELIC_MEMO;
    private static final int FIELD_BITS = 12;
    private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
    private static final int GAP_UNIT_M = Removal.GAP_WRAP_M >> FIELD_BITS;
    /** A byte holds a standard deviation from 2.5 cm to 50 km. */
    private static final double STEPS_PER_E_FOLD = 17.5;

    private static final double LEAST_ERROR = 0.025;
    private static final long MEMO_EVERY_MS = 4_096;
    /** No signal that a cancellation has overtaken comes later than this. */
    private static final long CANCELLED_FOR_MS = Observations.MOST_SIGNAL_AGE_MS + 60_000;

    private static final int TIME_BITS = 42;
    private static final long TIME_MASK = (1L << TIME_BITS) - 1;
    private static final int IN_COMPANY = 1;
    private static final int ONLY_CALLED = TrackRows.ONLY_CALLED;
    private static final int NEVER_CALLED = 4;

    private static final double LEAST_VARIANCE = 1e-4;
    private static final double LARGEST_HALF_FLOAT = 65_000;
    /** A row does not say how sharp its reports were. A settled track is about this much sharper. */
    private static final float REPORT_ERRORS = 3;

    private static final double SCORE_UNITS = 4;
    private static final int IDENTITY_AGE_UNIT_MS = 100;
    /** Above the identity's age: its positions belie the velocity that it states. Releases to 0.9.0 used the bit for ages over 54 minutes. */
    private static final int BELIED = 0x8000;
    /** The low bits of a birth time span 49.7 days. An older track is written as this old. */
    private static final long OLDEST_MS = 49 * 86_400_000L;

    private static final double SHORTEST_GAP_MS = 500;
    /** An unconfirmed track that is live to the tracker. */
    private static final int DEMOTED = 0x10;
    /** A kind that was only read off the speed must not come back as one that a sensor stated. */
    private static final int KIND_INFERRED = 0x20;

    // Releases before 0.6.0 also set 0x40.
    private static final int EVER_LIVE = 0x80;
    /** No vessel is this fast, whatever its track's velocity error. */
    private static final double SURELY_FLYING_MPS = 55;

    private final Tracks tracks;
    private final Gaussian belief = new Gaussian();

    public RowCodec(Tracks tracks) {
        this.tracks = tracks;
    }

    public void write(Track track, TrackRows rows, int row) {
        writeUpdate(track, rows, row);
        writeMemo(track, rows, row);
    }

    /** A settled track's memo changes little, so a worker that takes over can start from one a few seconds old. */
    void writeChange(Track track, TrackRows rows, int row) {
        writeUpdate(track, rows, row);
        // The id spreads the tracks' turns over the period.
        long period = (track.timeMs + (HashCommon.mix(track.id) >>> 48)) / MEMO_EVERY_MS;
        long standing = (long) rows.labels(row) << 9
                | (track.believesVelocities() ? 0 : 256)
                | (track.isOnlyCalled ? 128 : 0)
                | Math.min(track.hits, 15) << 3
                | (track.isLive() ? 4 : 0)
                | (track.hasCompany ? 2 : 0)
                | (track.wasEverLive ? 1 : 0);
        long stamp = HashCommon.murmurHash3(
                HashCommon.murmurHash3(track.id + track.identity * 31 + alarmTimes(track)) + (period << 32 | standing));
        // A version that was published by another tracker meanwhile breaks the count. A row that is written again
        // in one step needs a memo if it did the first time.
        long versionsSince = stamp + track.version - track.memoStamp;
        boolean isAsBefore = versionsSince == 1 || (versionsSince == 0 && !rows.hasMemo(row));
        track.memoStamp = stamp + track.version;
        if (track.status.isFinal()) {
            for (int word = 0; word < TrackRows.MEMO_WORDS; word++) {
                rows.setMemo(row, word, 0);
            }
        } else if (!(isAsBefore && track.isLive())) {
            writeMemo(track, rows, row);
        }
    }

    private static boolean flies(Track track) {
        return track.kind == Kind.UNKNOWN
                && track.isLive()
                && track.isFlying()
                && track.speedMps() > SURELY_FLYING_MPS + 3 * track.errMps;
    }

    private static void writeUpdate(Track track, TrackRows rows, int row) {
        boolean unconfirmed = track.isUnconfirmed && !track.status.isFinal();
        track.wasEverShown |= (track.wasEverLive && !track.isSuppressed()) || unconfirmed;
        int flags = track.flags
                | (track.wasEverShown ? TrackRows.FLAG_WAS_SHOWN : 0)
                | (track.timeMs == track.handedOverMs ? TrackRows.FLAG_HANDED_OVER : 0)
                | (track.label != null ? TrackRows.FLAG_IDENTITY_CORRECTED : 0)
                | (track.isSuppressed() ? TrackRows.FLAG_SUPPRESSED : 0)
                | (unconfirmed ? TrackRows.FLAG_UNCONFIRMED : 0);
        Status status = unconfirmed ? Status.TENTATIVE : track.status;
        rows.setHead(row, track.version, status, flies(track) ? Kind.AIRCRAFT : track.kind, flags);
        rows.setPosition(row, track.timeMs, track.latE7, track.lonE7, track.errM, track.altM);
        rows.setCondition(row, track.condition);
        rows.setVelocity(row, track.eastMps, track.northMps);
        if (track.label == null) {
            rows.setIdentity(row, track.identity, track.identityText);
        } else {
            rows.setIdentity(row, track.label.identity(), track.label.text());
        }
    }

    private void writeCovariance(Track track, TrackRows rows, int row) {
        Gaussian p = tracks.filters.mixture(track, belief);
        double xx = root(p.xx);
        double yx = p.xy / xx;
        double ux = p.xu / xx;
        double vx = p.xv / xx;
        double yy = root(p.yy - yx * yx);
        double uy = (p.yu - ux * yx) / yy;
        double vy = (p.yv - vx * yx) / yy;
        double uu = root(p.uu - ux * ux - uy * uy);
        double vu = (p.uv - vx * ux - vy * uy) / uu;
        double vv = root(p.vv - vx * vx - vy * vy - vu * vu);
        rows.setMemo(row, 0, half(xx) | half(yx) << 16 | half(yy) << 32 | half(ux) << 48);
        rows.setMemo(row, 1, half(uy) | half(uu) << 16 | half(vx) << 32 | half(vy) << 48);
        rows.setMemo(row, 2, half(vu) | half(vv) << 16);
    }

    private void writeMemo(Track track, TrackRows rows, int row) {
        Removal removal = track.removal;
        boolean keepsMore = removal != null
                || track.label != null
                || track.isInDistress()
                || track.timeMs - track.distressMs < CANCELLED_FOR_MS;
        if (keepsMore) {
            rows.setMemo(row, 0, removal == null ? track.identity : removal.removedId);
            rows.setMemo(row, 1, removal == null ? alarmTimes(track) : removal.survivorId);
            int alarmFlags = (track.hasCompany ? IN_COMPANY : 0)
                    | (track.isOnlyCalled ? ONLY_CALLED : 0)
                    | (track.emergencyMs == 0 ? NEVER_CALLED : 0)
                    | track.episode << TrackRows.EPISODE_SHIFT;
            long peer = inField(removal != null ? removal.survivorShard : alarmFlags, 0);
            rows.setMemo(row, 2, logOctet(track.errM) | logOctet(track.errMps) << 8 | peer);
        } else {
            writeCovariance(track, rows, row);
        }
        int format = keepsMore ? CORRECTED_FORMAT : FORMAT;
        if (removal != null && !Double.isNaN(removal.eastM)) {
            format = MERGED_FORMAT;
            rows.setMemo(
                    row,
                    2,
                    rows.memo(row, 2)
                            | inField(Math.floorDiv(track.birthMs, 1_000), 1)
                            | inField(Math.round(removal.eastM / GAP_UNIT_M), 2)
                            | inField(Math.round(removal.northM / GAP_UNIT_M), 3));
        } else {
            format = track.isRelic() ? RELIC_FORMAT : format;
            rows.setMemo(row, 2, rows.memo(row, 2) | Math.max(track.birthMs, track.timeMs - OLDEST_MS) << 32);
        }
        long identityAge = Math.clamp((track.timeMs - track.transponder.heardMs) / IDENTITY_AGE_UNIT_MS, 0, BELIED - 1);
        rows.setMemo(
                row,
                3,
                format
                        | octet(tracks.filters.stillness(track) * 16) << 4
                        | octet(tracks.filters.agility(track) * 255) << 8
                        | octet(track.score * SCORE_UNITS + 128) << 16
                        | octet(Math.min(track.hits, 15)) << 24
                        | nibble(track.usualGapMs) << 28
                        | octet(Math.min(track.missesInARow, DEMOTED - 1)
                                        | (rows.isUnconfirmed(row) && track.isLive() ? DEMOTED : 0)
                                        | (flies(track) ? KIND_INFERRED : 0)
                                        | (track.wasEverLive ? EVER_LIVE : 0))
                                << 32
                        | octet(isNameless(track) ? Foresight.pack(track) : Math.ceil(track.transponder.intervalS))
                                << 40
                        | (identityAge | (track.believesVelocities() ? 0 : BELIED)) << 48);
    }

    private static long alarmTimes(Track track) {
        return Math.min(track.distressMs - track.saidMs, -1L >>> TIME_BITS) << TIME_BITS | track.distressMs;
    }

    private static void readAlarm(Track track, long times, int flags) {
        track.distressMs = times & TIME_MASK;
        if (track.isInDistress() && track.distressMs == 0) {
            // Releases before 0.7.0 did not keep it.
            track.distressMs = track.timeMs;
        }
        track.saidMs = track.distressMs - (times >>> TIME_BITS);
        track.episode = (char) (flags >> TrackRows.EPISODE_SHIFT);
        track.isOnlyCalled = (flags & ONLY_CALLED) != 0;
        track.hasCompany = track.isInDistress() && (flags & IN_COMPANY) != 0;
        track.companyMs = track.timeMs;
        track.emergencyMs = (flags & NEVER_CALLED) == 0 ? track.distressMs : 0;
    }

    private static boolean isNameless(Track track) {
        return !track.hasIdentity() && track.label == null;
    }

    /** Makes or overwrites the track that a row describes, and indexes it. */
    public Track read(TrackRows rows, int row, AwakeClock clock) {
        long format = rows.memo(row, 3) & 0xf;
        if (format < FORMAT || format > RELIC_FORMAT) {
            throw new FormatException("track %s has format version %d; this program reads up to version %d"
                    .formatted(TrackRows.idText(rows.id(row)), format, RELIC_FORMAT));
        }
        Track known = tracks.withId(rows.id(row));
        Track track = known == null ? tracks.add() : known;
        if (known != null) {
            tracks.trails.mark(track, rows.time(row));
        }
        track.version = rows.version(row);
        track.isUnconfirmed = rows.isUnconfirmed(row);
        boolean demoted = track.isUnconfirmed && (octet(rows.memo(row, 3), 4) & DEMOTED) != 0;
        track.status = demoted ? Status.LIVE : rows.status(row);
        if (demoted) {
            Suspicion.resume(track, clock);
        }
        track.kind = (octet(rows.memo(row, 3), 4) & KIND_INFERRED) != 0 ? Kind.UNKNOWN : rows.kind(row);
        track.flags = rows.flags(row) & (TrackRows.FLAG_COASTING | TrackRows.FLAG_IDENTITY_CONFLICT);
        track.wasEverShown = rows.wasEverShown(row);
        track.timeMs = rows.time(row);
        track.latE7 = rows.latE7(row);
        track.lonE7 = rows.lonE7(row);
        track.condition = rows.condition(row);
        track.conditionTimeMs = track.timeMs;
        track.altM = rows.altM(row);
        track.heardAwakeMs = clock.awakeMs();
        track.leap = null;
        readCorrections(track, rows, row, format);
        boolean keepsAlarm = format == CORRECTED_FORMAT && !track.isSuppressed();
        readAlarm(track, keepsAlarm ? rows.memo(row, 1) : 0, keepsAlarm ? field(rows.memo(row, 2), 0) : 0);

        long counts = rows.memo(row, 3);
        track.transponder.firstMs = track.birthMs = readBirth(rows.memo(row, 2), format, track.timeMs);
        track.score = (float) ((octet(counts, 2) - 128) / SCORE_UNITS);
        track.hits = octet(counts, 3) & 0xf;
        track.usualGapMs = (float) (SHORTEST_GAP_MS * Math.pow(2, (octet(counts, 3) >> 4) / 2.0));
        track.missesInARow = octet(counts, 4) & (DEMOTED - 1);
        // The track of a lone fix lies exactly on it.
        track.transponder.printBefore = Report.fingerprint(track.latE7, track.lonE7);
        track.wasEverLive = (octet(counts, 4) & EVER_LIVE) != 0 || track.isSuppressed();
        track.transponder.intervalS = isNameless(track) ? 0 : octet(counts, 5);
        Foresight.unpack(track, isNameless(track) ? octet(counts, 5) : 0);
        track.transponder.heardMs = track.timeMs - (counts >>> 48 & (BELIED - 1)) * IDENTITY_AGE_UNIT_MS;
        tracks.filters.start(
                track,
                format == FORMAT ? readBelief(rows, row) : readRoundBelief(rows, row),
                octet(counts, 1) / 255.0,
                (octet(counts, 0) >> 4) / 15.2);
        track.transponder.fix = track.hasIdentity() ? Course.of(track) : null;
        track.lastErrorM = REPORT_ERRORS * track.errM;
        if ((counts >>> 48 & BELIED) != 0 && track.hasIdentity()) {
            track.statedVelocity = StatedVelocity.belied(track);
        }
        tracks.index.follow(track);
        if (known == null) {
            tracks.name(track, rows.id(row));
            tracks.rota.enter(track);
            tracks.index.followTrail(track);
        }
        return track;
    }

    /** Releases before 0.6.0 kept only the flags. An identity that is not packed comes again with the next fix. */
    private void readCorrections(Track track, TrackRows rows, int row, long format) {
        boolean hasMemo = format != FORMAT;
        boolean isSuppressed = (rows.flags(row) & TrackRows.FLAG_SUPPRESSED) != 0;
        if (track.isRelic() || format == RELIC_FORMAT) {
            tracks.holders.unbind(track);
        }
        track.removal = !isSuppressed ? null : hasMemo ? readRemoval(rows, row, format) : new Removal(0, 0, 0, false);
        if ((rows.flags(row) & TrackRows.FLAG_IDENTITY_CORRECTED) == 0) {
            tracks.labels.set(track, null);
            if (track.isRelic()) {
                track.identity = rows.identity(row);
                track.identityText = rows.identityText(row);
            } else {
                tracks.holders.bind(track, rows.identity(row), rows.identityText(row));
            }
        } else {
            tracks.labels.set(track, new Track.Label(rows.identity(row), rows.identityText(row)));
            long heard = hasMemo && !isSuppressed ? rows.memo(row, 0) : Identity.NONE;
            tracks.holders.bind(track, Identity.isPacked(heard) ? heard : Identity.NONE, null);
        }
    }

    private Removal readRemoval(TrackRows rows, int row, long format) {
        long word = rows.memo(row, 2);
        var removal = new Removal(rows.memo(row, 0), rows.memo(row, 1), field(word, 0), format == RELIC_FORMAT);
        if (format == MERGED_FORMAT) {
            removal.eastM = field(word, 2) * GAP_UNIT_M;
            removal.northM = field(word, 3) * GAP_UNIT_M;
        }
        tracks.heirs.note(removal.removedId, removal.isRelic ? removal.survivorId : rows.id(row), Track.NONE);
        return removal;
    }

    private static long readBirth(long word, long format, long timeMs) {
        if (format == MERGED_FORMAT) {
            long second = Math.floorDiv(timeMs, 1_000);
            int unusedBits = Long.SIZE - FIELD_BITS;
            return 1_000 * (second - ((second - field(word, 1)) << unusedBits >> unusedBits));
        }
        long ageMs = Integer.toUnsignedLong((int) (timeMs - (word >> 32)));
        return timeMs - (ageMs > OLDEST_MS ? (int) ageMs : ageMs);
    }

    private static long inField(long value, int place) {
        return (value & FIELD_MASK) << (Short.SIZE + FIELD_BITS * place);
    }

    private static int field(long word, int place) {
        return (int) (word >>> (Short.SIZE + FIELD_BITS * place)) & FIELD_MASK;
    }

    private Gaussian readRoundBelief(TrackRows rows, int row) {
        double variance = Numbers.square(LEAST_ERROR * Math.exp(octet(rows.memo(row, 2), 0) / STEPS_PER_E_FOLD));
        double speedError = LEAST_ERROR * Math.exp(octet(rows.memo(row, 2), 1) / STEPS_PER_E_FOLD);
        return belief.start(
                new Measurement().spread(variance, 0, variance),
                rows.eastMps(row),
                rows.northMps(row),
                speedError * speedError);
    }

    private static long logOctet(double error) {
        return octet(Math.rint(STEPS_PER_E_FOLD * Math.log(error / LEAST_ERROR)));
    }

    private Gaussian readBelief(TrackRows rows, int row) {
        double xx = half(rows.memo(row, 0), 0);
        double yx = half(rows.memo(row, 0), 1);
        double yy = half(rows.memo(row, 0), 2);
        double ux = half(rows.memo(row, 0), 3);
        double uy = half(rows.memo(row, 1), 0);
        double uu = half(rows.memo(row, 1), 1);
        double vx = half(rows.memo(row, 1), 2);
        double vy = half(rows.memo(row, 1), 3);
        double vu = half(rows.memo(row, 2), 0);
        double vv = half(rows.memo(row, 2), 1);
        belief.x = 0;
        belief.y = 0;
        belief.u = rows.eastMps(row);
        belief.v = rows.northMps(row);
        belief.xx = xx * xx;
        belief.xy = xx * yx;
        belief.xu = xx * ux;
        belief.xv = xx * vx;
        belief.yy = yx * yx + yy * yy;
        belief.yu = yx * ux + yy * uy;
        belief.yv = yx * vx + yy * vy;
        belief.uu = ux * ux + uy * uy + uu * uu;
        belief.uv = ux * vx + uy * vy + uu * vu;
        belief.vv = vx * vx + vy * vy + vu * vu + vv * vv;
        return belief;
    }

    private static double root(double variance) {
        return Math.sqrt(variance > LEAST_VARIANCE ? variance : LEAST_VARIANCE);
    }

    private static long half(double value) {
        return Float.floatToFloat16((float) Numbers.clamp(value, -LARGEST_HALF_FLOAT, LARGEST_HALF_FLOAT)) & 0xffffL;
    }

    private static double half(long word, int place) {
        return Float.float16ToFloat((short) (word >>> (16 * place)));
    }

    /** Half octaves above the shortest gap, rounded up. */
    private static long nibble(double gapMs) {
        return (long) Numbers.clamp(Numbers.roughLog((gapMs + 1) / SHORTEST_GAP_MS) * 2.885 + 0.9, 0, 15);
    }

    private static long octet(double value) {
        return (long) Numbers.clamp(value, 0, 255);
    }

    private static int octet(long word, int place) {
        return (int) (word >>> (8 * place)) & 0xff;
    }
}
