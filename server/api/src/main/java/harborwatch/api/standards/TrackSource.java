package harborwatch.api.standards;

import harborwatch.model.Bbox;
import harborwatch.picture.view.TrackList;
import java.util.concurrent.CompletableFuture;

/** Reads the live and unconfirmed tracks in a box, as {@link harborwatch.picture.Picture#tracksWithUnconfirmed} does. */
public interface TrackSource {
    CompletableFuture<TrackList> tracks(Bbox box, boolean mayBePartial);
}
