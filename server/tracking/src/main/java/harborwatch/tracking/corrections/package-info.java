/** Applies supervisors' corrections, and keeps them in force. */
package harborwatch.tracking.corrections;
