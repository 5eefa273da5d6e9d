package harborwatch.feeds.adsb;

import harborwatch.feeds.adsb.Aircraft.Fix;
import harborwatch.feeds.decode.Skip;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One address's positions, passed on only when other frames bear them out. A wrong frame can have good parity, and then
 * it and every frame that is paired with it lie hundreds of kilometres off. So first positions wait for a second frame of
 * each parity, and later ones must be within reach of the last.
 */
final class CheckedPositions {
    private static final int MAX_WAITING = 32;
    private static final Skip UNPAIRED = Skip.noPosition("an aircraft's first position, which needs a second frame");
    private static final Skip UNCONFIRMED =
            Skip.noPosition("a position that the aircraft's other frames do not bear out");
    private static final Skip NO_REFERENCE =
            Skip.needsOption("a position on the ground fits several places; give the receiver's --site LAT,LON");

    private final Consumer<Fix> positions;
    private final Consumer<Skip> skips;
    private final List<Fix> waiting = new ArrayList<>(0);
    private CompactPosition known = new CompactPosition();
    /** Takes the frames that do not fit, in case they are right: two aircraft may share an address. */
    private CompactPosition rival = new CompactPosition();

    CheckedPositions(Consumer<Fix> positions, Consumer<Skip> skips) {
        this.positions = positions;
        this.skips = skips;
    }

    /** A position on the ground is put at that of eight places which is nearest to the reference, which may be NaN. */
    void add(CompactPosition.Frame frame, double nearLat, double nearLon, double feet, float errM) {
        if (known.isConfirmed() && known.follow(frame)) {
            positions.accept(new Fix(frame.timeMs(), known.lat(), known.lon(), feet, errM));
            return;
        }
        if (!rival.follow(frame)) {
            boolean wasPlaced = rival.isRecent(frame.timeMs());
            boolean isPlaced = rival.pair(frame, nearLat, nearLon);
            if (isPlaced ? !rival.isConfirmed() : wasPlaced) {
                dropWaiting();
            }
            if (!isPlaced) {
                Skip unplaced = known.isRecent(frame.timeMs()) ? UNCONFIRMED : UNPAIRED;
                skips.accept(frame.onSurface() && Double.isNaN(nearLat) ? NO_REFERENCE : unplaced);
                return;
            }
        }
        if (waiting.size() == MAX_WAITING) {
            waiting.removeFirst();
            skips.accept(UNCONFIRMED);
        }
        waiting.add(new Fix(frame.timeMs(), rival.lat(), rival.lon(), feet, errM));
        if (rival.isConfirmed()) {
            CompactPosition former = known;
            known = rival;
            rival = former;
            release();
        }
    }

    /** At the input's end, what nothing has contradicted is all that is known. */
    void finish() {
        if (!waiting.isEmpty() && known.isRecent(waiting.getFirst().timeMs())) {
            dropWaiting();
        }
        release();
    }

    private void release() {
        waiting.forEach(positions);
        waiting.clear();
    }

    private void dropWaiting() {
        waiting.forEach(_ -> skips.accept(UNCONFIRMED));
        waiting.clear();
    }
}
