/** Sorts reports into scans, and learns each sensor's site, period, bias and clutter. */
package harborwatch.tracking.sensor;
