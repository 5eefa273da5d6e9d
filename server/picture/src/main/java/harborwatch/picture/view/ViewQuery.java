package harborwatch.picture.view;

import harborwatch.model.Bbox;
import java.util.EnumSet;
import java.util.Set;

/** What an officer's screen wants. */
public record ViewQuery(Bbox box, Set<Layer> layers, boolean binary, boolean tellsOverload) {
    public ViewQuery(Bbox box, Set<Layer> layers, boolean binary) {
        this(box, layers, binary, !binary);
    }

    /** The live tracks, or with {@code tentative} all tracks. */
    public ViewQuery(Bbox box, boolean tentative, boolean binary) {
        this(box, tentative ? EnumSet.allOf(Layer.class) : EnumSet.of(Layer.LIVE), binary);
    }
}
