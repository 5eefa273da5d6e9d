/** Random skies: fast aircraft, most with no identity, under a few slow and distant radars. */
package harborwatch.simulator.sky;
