package harborwatch.tracking.jipda;

import static harborwatch.tracking.jipda.Store.ALT;
import static harborwatch.tracking.jipda.Store.BIRTH;
import static harborwatch.tracking.jipda.Store.CREDIT;
import static harborwatch.tracking.jipda.Store.EXISTENCE;
import static harborwatch.tracking.jipda.Store.FIXES;
import static harborwatch.tracking.jipda.Store.FIX_TIME;
import static harborwatch.tracking.jipda.Store.FREE;
import static harborwatch.tracking.jipda.Store.HIDDEN;
import static harborwatch.tracking.jipda.Store.HITS;
import static harborwatch.tracking.jipda.Store.ID;
import static harborwatch.tracking.jipda.Store.IDENTITY;
import static harborwatch.tracking.jipda.Store.KIND;
import static harborwatch.tracking.jipda.Store.LAT;
import static harborwatch.tracking.jipda.Store.LIVE;
import static harborwatch.tracking.jipda.Store.LOG_ODDS;
import static harborwatch.tracking.jipda.Store.LON;
import static harborwatch.tracking.jipda.Store.NEW;
import static harborwatch.tracking.jipda.Store.NEXT_HOLDER;
import static harborwatch.tracking.jipda.Store.NOISE;
import static harborwatch.tracking.jipda.Store.NONE;
import static harborwatch.tracking.jipda.Store.ROW;
import static harborwatch.tracking.jipda.Store.STATE;
import static harborwatch.tracking.jipda.Store.STILL;
import static harborwatch.tracking.jipda.Store.STRIDE;
import static harborwatch.tracking.jipda.Store.SX;
import static harborwatch.tracking.jipda.Store.SXX;
import static harborwatch.tracking.jipda.Store.SY;
import static harborwatch.tracking.jipda.Store.SYY;
import static harborwatch.tracking.jipda.Store.TIME;
import static harborwatch.tracking.jipda.Store.U;
import static harborwatch.tracking.jipda.Store.UU;
import static harborwatch.tracking.jipda.Store.V;
import static harborwatch.tracking.jipda.Store.VERSION;
import static harborwatch.tracking.jipda.Store.VV;
import static harborwatch.tracking.jipda.Store.XU;
import static harborwatch.tracking.jipda.Store.XX;
import static harborwatch.tracking.jipda.Store.YV;
import static harborwatch.tracking.jipda.Store.YY;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongSupplier;

/** Starts, reviews, lists and publishes the tracks. One probability of existence decides what is shown. */
final class Tracks {
    static final float DETECTION = 0.85f;
    private static final float MISS = (float) Math.log(1 - DETECTION);
    private static final float MOST_LOG_ODDS = 14f;
    private static final float TO_SHOW = 9f;
    private static final float TO_HIDE = 1f;
    private static final float TO_END = -18f;
    private static final float TO_END_NEW = -8.5f;
    private static final float MOST_EXISTENCE = 0.999f;
    private static final float VAGUE_M = 130f;

    final Store store = new Store();
    final Filter filter = new Filter(store);
    final Grid slow = new Grid(13, 12, 50);
    final Grid quick = new Grid(15, 45, 250);
    final Grid flying = new Grid(17, 300, 1_200);
    final Long2ObjectOpenHashMap<Tile> tiles = new Long2ObjectOpenHashMap<>();
    final Long2IntOpenHashMap holders = new Long2IntOpenHashMap();
    final Observations observations = new Observations();
    final LongArrayList appliedTo = new LongArrayList();
    final TrackRows rows = new TrackRows();
    final Lineage lineage = new Lineage();
    long startMs;
    int nowMs;
    boolean hasSeenPlots;

    private final LongSupplier newIds;
    private final Int2ObjectOpenHashMap<String> identityTexts = new Int2ObjectOpenHashMap<>();
    private final IntArrayList changed = new IntArrayList();

    Tracks(LongSupplier newIds) {
        this.newIds = newIds;
        holders.defaultReturnValue(NONE);
    }

    int start(Plot plot, float speedMps, float still, float logOdds) {
        int t = store.add();
        filter.start(t, plot, plot.velocityVariance > 0 ? plot.velocityVariance : speedMps * speedMps, still);
        store.words[t + BIRTH] = plot.time;
        store.words[t + HITS] = 1;
        setLogOdds(t, logOdds);
        list(t);
        return t;
    }

    void apply(int t, Plot plot) {
        touch(t);
        lineage.add(store.words[t + ROW], plot.patch.sensor.name, observations.seq[plot.row]);
        appliedTo.set(plot.row, store.getLong(t + ID));
        if (observations.kind[plot.row] != 0) {
            store.words[t + KIND] = observations.kind[plot.row];
        }
        if (!Float.isNaN(observations.altM[plot.row])) {
            store.set(t + ALT, observations.altM[plot.row]);
        }
    }

    /** Gives a late plot that fits nothing a track that ends at once. */
    void discard(Plot plot) {
        long id = newIds.getAsLong();
        int row = rows.add(id);
        rows.setHead(row, 1, Status.ENDED, Kind.UNKNOWN, 0);
        rows.setPosition(row, startMs + plot.time, plot.lat, plot.lon, (float) Math.sqrt(plot.ee), Float.NaN);
        lineage.add(row, plot.patch.sensor.name, observations.seq[plot.row]);
        appliedTo.set(plot.row, id);
    }

    void name(int t, Plot fix) {
        long identity = observations.identity[fix.row];
        store.setLong(t + IDENTITY, identity);
        store.words[t + NEXT_HOLDER] = holders.put(identity, t);
        if (Identity.needsText(identity)) {
            identityTexts.put(t, observations.identityText[fix.row]);
        }
    }

    /** Once a second: charges the looks, shows, hides and ends, and sorts the grids afresh. */
    void review() {
        tiles.values().forEach(Tile::review);
        slow.begin(nowMs);
        quick.begin(nowMs);
        flying.begin(nowMs);
        for (int t = 0; t < store.end; t += STRIDE) {
            if (store.words[t + STATE] != FREE) {
                review(t);
            }
        }
        slow.sort();
        quick.sort();
        flying.sort();
    }

    private void review(int t) {
        int[] words = store.words;
        Tile tile = tiles.get(Tile.keyOf(words[t + LAT], words[t + LON]));
        int quietMs = nowMs - words[t + TIME];
        boolean named = store.getLong(t + IDENTITY) != Identity.NONE;
        boolean isNew = words[t + STATE] == NEW;
        float looks = tile == null ? 0 : tile.looks * Math.min(1, (nowMs - words[t + BIRTH]) * 1e-3f);
        float logOdds = Math.min(MOST_LOG_ODDS, store.get(t + LOG_ODDS) + store.get(t + CREDIT) + MISS * looks);
        boolean hasNamesake =
                named && (words[t + NEXT_HOLDER] != NONE || holders.get(store.getLong(t + IDENTITY)) != t);
        boolean reportsItself = named
                && (words[t + FIXES] > (hasNamesake ? 2 : 1) || (!hasNamesake && !hasSeenPlots))
                && (words[t + FIX_TIME] >= words[t + TIME]
                        ? quietMs < 12_000 || looks == 0
                        : nowMs - words[t + FIX_TIME] < 12_000);
        setLogOdds(t, reportsItself ? Math.max(logOdds, isNew ? TO_SHOW : 2) : logOdds);
        store.set(t + CREDIT, 0);
        float speedSquared = store.get(t + U) * store.get(t + U) + store.get(t + V) * store.get(t + V);
        int longestMs = named
                ? (speedSquared < 2 ? 600_000 : 210_000)
                : !isNew ? 75_000 : words[t + HITS] == 1 && store.getLong(t + ID) == 0 ? 3_000 : 8_000;
        boolean isSlowFlight = store.getLong(t + ID) == 0 && words[t + HITS] > 1 && speedSquared < 400;
        if (store.get(t + LOG_ODDS) < (isNew ? TO_END_NEW : TO_END)
                || quietMs > longestMs
                || isSlowFlight
                || (hasNamesake && hasLostItsName(t))) {
            if (isNew && tile != null && store.getLong(t + ID) != 0) {
                tile.strays++;
            }
            end(t);
            return;
        }
        float radiusM = list(t);
        boolean vague = !reportsItself && quietMs > 4_000 && radiusM > 3 * VAGUE_M * (speedSquared > 1_600 ? 3 : 1);
        if (words[t + STATE] == LIVE) {
            if (store.get(t + LOG_ODDS) < TO_HIDE || vague) {
                words[t + STATE] = HIDDEN;
                touch(t);
            } else if (tile != null) {
                tile.stillShare += (store.get(t + STILL) - tile.stillShare) * 0.02f;
            }
        } else if (!vague
                && store.get(t + LOG_ODDS) >= TO_SHOW
                && (reportsItself
                        || (words[t + HITS] >= 3
                                && words[t + TIME] - words[t + BIRTH] > (speedSquared > 1_600 ? 3_500 : 1_800)))) {
            words[t + STATE] = LIVE;
            touch(t);
        }
    }

    /** Its transponder has gone on reporting on another track. */
    private boolean hasLostItsName(int t) {
        for (int other = holders.get(store.getLong(t + IDENTITY));
                other != NONE;
                other = store.words[other + NEXT_HOLDER]) {
            if (store.words[other + FIXES] > 1
                    && store.words[other + FIX_TIME] - store.words[t + FIX_TIME]
                            > (store.get(t + STILL) > 0.5 && store.words[t + STATE] == LIVE ? 200_000 : 22_000)) {
                return true;
            }
        }
        return false;
    }

    void credit(int t, float evidence) {
        float credit = store.get(t + CREDIT) + evidence;
        store.set(t + CREDIT, credit);
        if (store.get(t + EXISTENCE) < MOST_EXISTENCE) {
            store.set(t + EXISTENCE, Math.min(MOST_EXISTENCE, 1 / (1 + Fast.exp(-store.get(t + LOG_ODDS) - credit))));
        }
    }

    private void setLogOdds(int t, float logOdds) {
        store.set(t + LOG_ODDS, logOdds);
        store.set(t + EXISTENCE, Math.min(MOST_EXISTENCE, 1 / (1 + Fast.exp(-logOdds))));
    }

    /** Puts a track in the grid that suits it, and returns its radius. */
    float list(int t) {
        Store s = store;
        int[] words = s.words;
        float dt = Math.max(0, nowMs + 700 - words[t + TIME]) * 1e-3f;
        if (s.get(t + STILL) > 0.95f) {
            float radiusM = 8 + 3 * (float) Math.sqrt((s.get(t + SXX) + s.get(t + SYY)) / 2);
            int lat = words[t + LAT] + (int) (s.get(t + SY) / Plot.METRES_PER_LAT);
            int lon = words[t + LON] + (int) (s.get(t + SX) / Fast.metresPerLon(lat));
            (slow.suits(0, radiusM) ? slow : quick).add(t, lat, lon, nowMs, 0, 0, radiusM);
            return radiusM;
        }
        float u = s.get(t + U);
        float v = s.get(t + V);
        float speedSquared = u * u + v * v;
        float variance = s.get(t + XX)
                + s.get(t + YY)
                + dt
                        * (2 * (s.get(t + XU) + s.get(t + YV))
                                + dt * (s.get(t + UU) + s.get(t + VV) + dt * s.get(t + NOISE) * 0.67f));
        float radiusM = 3 * (float) Math.sqrt(variance / 2 + 0.1f * speedSquared);
        Grid grid = slow.suits(speedSquared, radiusM * 0.7f)
                ? slow
                : quick.suits(speedSquared, radiusM) && s.get(t + UU) < 400 ? quick : flying;
        grid.add(t, words[t + LAT], words[t + LON], words[t + TIME], u, v, Math.min(radiusM, 1_200));
        return radiusM;
    }

    private void end(int t) {
        long identity = store.getLong(t + IDENTITY);
        if (store.getLong(t + ID) != 0) {
            touch(t);
            write(t, Status.ENDED);
        }
        if (identity != Identity.NONE) {
            int next = store.words[t + NEXT_HOLDER];
            int before = holders.get(identity);
            if (before == t && next == NONE) {
                holders.remove(identity);
            } else if (before == t) {
                holders.put(identity, next);
            } else {
                while (store.words[before + NEXT_HOLDER] != t) {
                    before = store.words[before + NEXT_HOLDER];
                }
                store.words[before + NEXT_HOLDER] = next;
            }
            identityTexts.remove(t);
        }
        store.remove(t);
    }

    void touch(int t) {
        if (store.words[t + ROW] == NONE) {
            if (store.getLong(t + ID) == 0) {
                store.setLong(t + ID, newIds.getAsLong());
            }
            store.words[t + VERSION]++;
            store.words[t + ROW] = rows.add(store.getLong(t + ID));
            changed.add(t);
        }
    }

    void seal() {
        for (int i = 0; i < changed.size(); i++) {
            int t = changed.getInt(i);
            if (store.words[t + ROW] != NONE) {
                write(t, store.words[t + STATE] == LIVE ? Status.LIVE : Status.TENTATIVE);
            }
        }
        changed.clear();
    }

    private void write(int t, Status status) {
        Store s = store;
        int row = s.words[t + ROW];
        s.words[t + ROW] = NONE;
        float still = s.get(t + STILL);
        int lat = s.words[t + LAT] + (int) (still * s.get(t + SY) / Plot.METRES_PER_LAT);
        int lon = Fast.wrap(s.words[t + LON] + (long) (still * s.get(t + SX) / Fast.metresPerLon(lat)));
        float variance = still * (s.get(t + SXX) + s.get(t + SYY)) + (1 - still) * (s.get(t + XX) + s.get(t + YY));
        long identity = s.getLong(t + IDENTITY);
        rows.setHead(
                row,
                s.words[t + VERSION],
                status,
                Kind.of((byte) s.words[t + KIND]),
                s.words[t + STATE] == NEW ? 0 : TrackRows.FLAG_WAS_SHOWN);
        rows.setPosition(row, startMs + s.words[t + TIME], lat, lon, (float) Math.sqrt(variance / 2), s.get(t + ALT));
        rows.setVelocity(row, (1 - still) * s.get(t + U), (1 - still) * s.get(t + V));
        rows.setIdentity(row, identity, Identity.needsText(identity) ? identityTexts.get(t) : null);
    }
}
