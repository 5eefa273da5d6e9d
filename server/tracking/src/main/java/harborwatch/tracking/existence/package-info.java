/** Shows, doubts, hides, merges and ends tracks. A late report refilters the trail. */
package harborwatch.tracking.existence;
