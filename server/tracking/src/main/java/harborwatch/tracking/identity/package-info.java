/** Decides how far each transponder is believed, and which track has it. */
package harborwatch.tracking.identity;
