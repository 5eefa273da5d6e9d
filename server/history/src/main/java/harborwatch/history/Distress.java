package harborwatch.history;

import harborwatch.model.Emergency;

/** Screens showed a track in an emergency from one time to another, both included. */
public record Distress(Emergency emergency, long from, long to) {}
