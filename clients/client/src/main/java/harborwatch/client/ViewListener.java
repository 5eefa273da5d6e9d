package harborwatch.client;

import harborwatch.model.ViewReader;

/** Hears a view, on its follower's thread. */
public interface ViewListener {
    /** A track has appeared or changed. The object is reused for that track while it stays in this view. */
    void onChange(ViewReader.Track track);

    /** A frame is complete. {@code view} has all that is on the screen, and is another one after a change of node. */
    void onFrame(ViewReader view, ViewReader.Frame frame, int bytes);
}
