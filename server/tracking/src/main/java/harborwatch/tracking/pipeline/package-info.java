/** Runs a step: reviews the tracks that are due, and then takes the reports, scan by scan. */
package harborwatch.tracking.pipeline;
