package harborwatch.cli.cluster;

import harborwatch.checker.live.Officers;
import harborwatch.model.Bbox;
import harborwatch.picture.Picture;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import harborwatch.picture.updates.UpdateQuery;
import harborwatch.picture.view.Layer;
import harborwatch.picture.view.ViewQuery;
import harborwatch.simulator.scenario.Scenario;
import java.util.EnumSet;
import java.util.List;
import java.util.TreeSet;

/** The screens and the streams that a {@link Rehearsal} publishes to. They only count what they get. */
final class RehearsedReaders {
    private static final int OFFICERS = 10;

    private final Reader screens = new Reader();
    private final Reader streams = new Reader();

    void subscribe(Picture picture, Scenario coast) {
        List<Bbox> boxes = Officers.boxes(List.of(coast), OFFICERS);
        for (int officer = 0; officer < OFFICERS; officer++) {
            var layers = EnumSet.of(Layer.LIVE, Layer.UNCONFIRMED);
            boolean isCoarse = Officers.watchesWholeCoast(officer);
            picture.subscribe(new ViewQuery(boxes.get(officer), layers, true, true, isCoarse), screens);
        }
        for (boolean isBinary : List.of(false, true)) {
            picture.subscribe(new UpdateQuery(isBinary, true, new TreeSet<>(), null), streams);
        }
    }

    long bytesToScreens() {
        return screens.bytes;
    }

    long bytesToStreams() {
        return streams.bytes;
    }

    private static final class Reader implements Subscriber {
        long bytes;

        @Override
        public void send(List<byte[]> pieces) {
            pieces.forEach(piece -> bytes += piece.length);
        }

        @Override
        public long unsentBytes() {
            return 0;
        }

        @Override
        public boolean isClosed() {
            return false;
        }

        @Override
        public void end(PictureException reason) {}
    }
}
