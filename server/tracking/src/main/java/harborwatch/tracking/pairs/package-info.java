/** Weighs two tracks against each other: one object or two. */
package harborwatch.tracking.pairs;
