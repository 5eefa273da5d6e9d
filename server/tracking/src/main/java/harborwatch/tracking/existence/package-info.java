/** Decides which tracks are live, unconfirmed, hidden, merged or ended. */
package harborwatch.tracking.existence;
