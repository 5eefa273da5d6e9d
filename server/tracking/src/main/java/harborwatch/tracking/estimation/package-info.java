/** Gaussian beliefs, limits of motion, and optimal assignment. */
package harborwatch.tracking.estimation;
