/** Gathers a step's changes, and packs tracks into rows and back. */
package harborwatch.tracking.rows;
