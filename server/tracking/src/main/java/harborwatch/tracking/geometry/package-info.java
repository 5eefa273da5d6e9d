/** Positions on the ellipsoid, tiles, and vectors with a covariance. */
package harborwatch.tracking.geometry;
