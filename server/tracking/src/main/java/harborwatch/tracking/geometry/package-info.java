/** Places, offsets and tiles on the Earth. */
package harborwatch.tracking.geometry;
