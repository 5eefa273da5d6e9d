/** Gives each plot of a scan to one track, or starts a track with it. */
package harborwatch.tracking.association;
