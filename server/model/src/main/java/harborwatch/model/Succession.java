package harborwatch.model;

/** The object of one track id goes on under another. A merged track's row says that by itself. */
public record Succession(long from, long to) {}
