/** Applies a report to the track that has won it, and learns its sensor's errors from that. */
package harborwatch.tracking.update;
