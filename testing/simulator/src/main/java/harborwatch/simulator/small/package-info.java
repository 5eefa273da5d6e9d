/** Small worlds: a few craft and sensors, with everything about them drawn afresh from a seed. */
package harborwatch.simulator.small;
