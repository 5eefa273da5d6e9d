/** A track, and the records that ride on it. */
package harborwatch.tracking.track;
