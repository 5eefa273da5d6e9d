package harborwatch.tracking;

/** What is known of a sensor's errors where a plot fell. */
interface ErrorModel {
    /** Moves the plot by its bias, and sets or widens its covariance. */
    void correct(Report plot);

    /** Learns from what is left between a corrected plot and a settled track. Only a track that another sensor feeds too can show a bias. */
    void learn(Report plot, Measurement residual, boolean fedByOthers);
}
