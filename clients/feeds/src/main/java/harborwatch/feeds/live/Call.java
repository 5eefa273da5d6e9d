package harborwatch.feeds.live;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import harborwatch.model.Degrees;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Signal;
import org.jspecify.annotations.Nullable;

/** An entry of {@code POST /v1/calls}, but for its age. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Call(
        String sensor,
        @Nullable String identity,
        String emergency,
        long time,
        @Nullable Double lat,
        @Nullable Double lon,
        @JsonProperty("err_m") @Nullable Float errM,
        @Nullable String text) {
    static final String CANCELLED = "cancelled";
    static final String MENTIONED = "mentioned";

    static Call of(Signal signal) {
        Place place = signal.place();
        String emergency = switch (signal.type()) {
            case CALL -> signal.emergency().label();
            case CANCELLATION -> CANCELLED;
            case MENTION -> MENTIONED;
        };
        return new Call(
                signal.sensor(),
                signal.identity(),
                emergency,
                signal.saidMs(),
                place == null ? null : Degrees.fromE7(place.latE7()),
                place == null ? null : Degrees.fromE7(place.lonE7()),
                place == null || Float.isNaN(place.errM()) ? null : place.errM(),
                signal.text());
    }

    /** The same for a craft's repeats of one word. An identity may be shared or absent, so the square counts too. */
    String key() {
        String square = lat == null || lon == null ? "" : Math.floor(lat * 10) + "," + Math.floor(lon * 10);
        return String.join(" ", identity, emergency, square, text);
    }
}
