package harborwatch.tracking.sensor;

import harborwatch.tracking.geometry.Measurement;

/** What is known of a sensor's errors where a plot fell. */
public interface ErrorModel {
    /** Moves the plot by its bias, and sets or widens its covariance. */
    void correct(Report plot);

    /** Learns from what is left between a corrected plot and a settled track. Only a track that another sensor feeds too can show a bias. */
    public void learn(Report plot, Measurement residual, boolean fedByOthers);

    Axes axesAt(Report plot);

    BiasJump jump();

    void shift(BiasJump.Shift shift, long awakeMs);

    /** How far one unit of a component of the bias moves a plot, and the most units that it may jump by. */
    record Axis(double east, double north, double reach) {
        /** The units that come closest to a residual. */
        double share(Measurement residual) {
            return (residual.east * east + residual.north * north) / (east * east + north * north);
        }

        double information(Measurement residual) {
            return residual.weigh(east, north, east, north);
        }
    }

    record Axes(Axis first, Axis second) {}
}
