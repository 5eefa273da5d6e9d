/** Holds all tracks, and finds them by id, identity and place. */
package harborwatch.tracking.state;
