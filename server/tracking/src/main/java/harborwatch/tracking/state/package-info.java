/** The tracks, their rows, and what a step has changed in them. */
package harborwatch.tracking.state;
