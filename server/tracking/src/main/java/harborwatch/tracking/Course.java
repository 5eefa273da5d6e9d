package harborwatch.tracking;

/** Where a track was at one time, and how it was moving. */
record Course(long timeMs, int latE7, int lonE7, float eastMps, float northMps, float errM) {
    static Course of(Track track) {
        return new Course(track.timeMs, track.latE7, track.lonE7, track.eastMps, track.northMps, track.errM);
    }

    double speedMps() {
        return Math.sqrt(eastMps * eastMps + northMps * northMps);
    }

    /** How far a track is from where this course leads. */
    double distanceTo(Track track) {
        double seconds = (track.timeMs - timeMs) * 1e-3;
        Offset offset = new Offset().between(latE7, lonE7, track.latE7, track.lonE7);
        offset.east -= eastMps * seconds;
        offset.north -= northMps * seconds;
        return offset.length();
    }
}
