package harborwatch.client;

import harborwatch.model.UpdateFrame;
import java.util.List;

/** The updates between two cursors, in order; none while the picture is still. {@code cursor} covers them. */
public record UpdateBatch(List<UpdateFrame.Updates> updates, String cursor) {}
