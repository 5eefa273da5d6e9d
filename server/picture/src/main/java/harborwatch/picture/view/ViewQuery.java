package harborwatch.picture.view;

import harborwatch.model.Bbox;

/**
 * What an officer's screen wants.
 *
 * @param plots tentative tracks too
 */
public record ViewQuery(Bbox box, boolean plots, boolean binary) {}
