/** Assigns plots and fixes to tracks, and starts tracks for the rest. */
package harborwatch.tracking.association;
