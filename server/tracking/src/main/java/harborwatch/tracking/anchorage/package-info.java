/** Counts and places the ships of crowded anchorages from many scans at once. */
package harborwatch.tracking.anchorage;
