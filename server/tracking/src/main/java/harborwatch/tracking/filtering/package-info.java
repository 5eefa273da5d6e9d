/** Estimates each track's motion from its reports, late ones included. */
package harborwatch.tracking.filtering;
