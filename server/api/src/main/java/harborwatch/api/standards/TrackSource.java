package harborwatch.api.standards;

import harborwatch.model.Bbox;
import harborwatch.picture.view.TrackList;
import java.util.concurrent.CompletableFuture;

/** Reads the live tracks in a box, as {@link harborwatch.picture.Picture#tracks} does. */
public interface TrackSource {
    CompletableFuture<TrackList> tracks(Bbox box, boolean mayBePartial);
}
