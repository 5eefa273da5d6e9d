/** Counts ships where they lie thick. */
package harborwatch.tracking.anchorage;
