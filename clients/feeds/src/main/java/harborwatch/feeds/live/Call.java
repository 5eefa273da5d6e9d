package harborwatch.feeds.live;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Sighting;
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

    /** A larger error must not make two casualties one, nor let a rough place replace a good one. */
    private static final float ROUGH_M = 500;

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

    /** What a craft's repeats of one word share. So do those of others with its identity, or with none. */
    String word() {
        return String.join(" ", identity, emergency, text);
    }

    Call at(long otherMs) {
        return new Call(sensor, identity, emergency, otherMs, lat, lon, errM, text);
    }

    Sighting sighting(float speedMps) {
        Place place = lat == null || lon == null
                ? null
                : new Place(Degrees.toE7(lat), Degrees.toE7(lon), errM == null ? Float.NaN : Math.min(errM, ROUGH_M));
        return new Sighting(
                identity == null ? Identity.NONE : Identity.keyOf(identity), 0, place, time, speedMps, true);
    }
}
