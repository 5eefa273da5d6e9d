/** Keeps each transponder's identity on its own object's track. */
package harborwatch.tracking.identity;
