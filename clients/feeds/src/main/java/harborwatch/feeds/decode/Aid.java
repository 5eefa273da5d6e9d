package harborwatch.feeds.decode;

import harborwatch.model.Name;

/** A buoy, a beacon or a virtual mark that reports itself. It is charted, and not tracked. */
public record Aid(String sensor, long timeMs, int latE7, int lonE7, Name name) {}
