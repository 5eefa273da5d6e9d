package harborwatch.picture.view;

import harborwatch.model.Bbox;
import java.util.EnumSet;
import java.util.Set;

/**
 * What an officer's screen wants.
 *
 * @param coarse leave out the updates that {@link Reckoning} foretells
 */
public record ViewQuery(Bbox box, Set<Layer> layers, boolean binary, boolean tellsOverload, boolean coarse) {
    public ViewQuery(Bbox box, Set<Layer> layers, boolean binary) {
        this(box, layers, binary, !binary, false);
    }

    /** The live tracks, or with {@code tentative} all tracks. */
    public ViewQuery(Bbox box, boolean tentative, boolean binary) {
        this(box, tentative ? EnumSet.allOf(Layer.class) : EnumSet.of(Layer.LIVE), binary);
    }
}
