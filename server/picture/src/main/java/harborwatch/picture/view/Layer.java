package harborwatch.picture.view;

import harborwatch.model.Status;
import harborwatch.model.TrackRows;

/** The classes of track that a reader can ask for. Each has tiles of its own, so nobody pays for the others. */
public enum Layer {
    LIVE,
    UNCONFIRMED,
    PLOTS;

    private static final Layer[] BY_CODE = values();

    static Layer of(int code) {
        return BY_CODE[code];
    }

    /** For a track that has not ended. */
    public static Layer of(TrackRows rows, int row) {
        if (rows.status(row) == Status.LIVE) {
            return LIVE;
        }
        return rows.isUnconfirmed(row) ? UNCONFIRMED : PLOTS;
    }
}
