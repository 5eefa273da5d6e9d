/** Weighs a report against a track. */
package harborwatch.tracking.gating;
