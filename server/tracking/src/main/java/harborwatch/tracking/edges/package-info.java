/** Exchanges ghosts, reports and tracks with neighbouring shards. */
package harborwatch.tracking.edges;
