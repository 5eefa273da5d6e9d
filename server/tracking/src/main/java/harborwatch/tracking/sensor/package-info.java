/** Turns observations into corrected reports, scan by scan, and learns each sensor's period, bias, errors and clutter. */
package harborwatch.tracking.sensor;
