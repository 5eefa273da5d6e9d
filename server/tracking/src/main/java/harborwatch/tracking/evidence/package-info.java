/** Says what one track's scans, fixes and hull show. */
package harborwatch.tracking.evidence;
