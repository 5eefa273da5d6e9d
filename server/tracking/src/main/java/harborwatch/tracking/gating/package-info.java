/** Finds the tracks near a report, and says how well it fits each. */
package harborwatch.tracking.gating;
