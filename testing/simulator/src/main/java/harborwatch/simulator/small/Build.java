package harborwatch.simulator.small;

import harborwatch.model.Kind;

/** A class of craft, and the limits within which one is drawn. */
public enum Build {
    SHIP(Kind.VESSEL, 60, 400, 2, 13, 0.1, 0.3, 0.9),
    BOAT(Kind.VESSEL, 5, 40, 1, 20, 1, 2.5, 0.5),
    AIRCRAFT(Kind.AIRCRAFT, 10, 60, 40, 350, 2, 7, 0.5),
    DRONE(Kind.DRONE, 0.5, 2, 2, 25, 2, 3, 0.7);

    final Kind kind;
    final double shortestM;
    final double longestM;
    final double slowestMps;
    final double fastestMps;
    final double thrustMps2;
    final double turnMps2;
    final double namedShare;

    Build(
            Kind kind,
            double shortestM,
            double longestM,
            double slowestMps,
            double fastestMps,
            double thrustMps2,
            double turnMps2,
            double namedShare) {
        this.kind = kind;
        this.shortestM = shortestM;
        this.longestM = longestM;
        this.slowestMps = slowestMps;
        this.fastestMps = fastestMps;
        this.thrustMps2 = thrustMps2;
        this.turnMps2 = turnMps2;
        this.namedShare = namedShare;
    }

    boolean floats() {
        return kind == Kind.VESSEL;
    }
}
