#!/usr/bin/env python3
"""Prints the values that GaussianTest expects, as Stone Soup's Kalman filter computes them."""

from datetime import UTC, datetime, timedelta

import numpy as np
from stonesoup.models.measurement.linear import LinearGaussian
from stonesoup.models.transition.linear import CombinedLinearGaussianTransitionModel, ConstantVelocity
from stonesoup.predictor.kalman import KalmanPredictor
from stonesoup.types.detection import Detection
from stonesoup.types.hypothesis import SingleHypothesis
from stonesoup.types.state import GaussianState
from stonesoup.updater.kalman import KalmanUpdater

POSITION, VELOCITY = (0, 2), (1, 3)
# Seconds since the last, what is measured, its value and its covariance.
STEPS = [
    (2.5, POSITION, [21, -8], [[900, -250], [-250, 160]]),
    (0.7, POSITION, [14, -19], [[120, 40], [40, 700]]),
    (0, VELOCITY, [6.1, -3.9], [[0.25, 0], [0, 0.25]]),
    (10, POSITION, [85, -47], [[25, 0], [0, 25]]),
]

at = datetime(2027, 1, 1, tzinfo=UTC)
state = GaussianState([0, 1, 0, -2], [[400, 0, 150, 0], [0, 36, 0, 0], [150, 0, 300, 0], [0, 0, 0, 36]], at)
predictor = KalmanPredictor(CombinedLinearGaussianTransitionModel([ConstantVelocity(0.3)] * 2))
for seconds, mapping, value, covariance in STEPS:
    at += timedelta(seconds=seconds)
    detection = Detection(value, timestamp=at, measurement_model=LinearGaussian(4, mapping, np.array(covariance)))
    state = KalmanUpdater(None).update(SingleHypothesis(predictor.predict(state, at), detection))

X, U, Y, V = range(4)
PAIRS = [(X, X), (X, Y), (Y, Y), (X, U), (X, V), (Y, U), (Y, V), (U, U), (U, V), (V, V)]
values = [state.mean[i, 0] for i in (X, Y, U, V)] + [state.covar[pair] for pair in PAIRS]
print(", ".join(f"{value:.7g}f" for value in values))
