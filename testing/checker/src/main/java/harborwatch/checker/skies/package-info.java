/** Plays random skies through the tracker, and scores how their aircraft are shown. */
package harborwatch.checker.skies;
