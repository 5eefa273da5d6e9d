/** Ghosts, forwarded reports and handovers between neighbouring shards. */
package harborwatch.tracking.edges;
