/** Plays small random worlds through the tracker, judges the picture by its invariants, and shrinks what fails. */
package harborwatch.checker.worlds;
