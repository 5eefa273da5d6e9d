#!/usr/bin/env python3
"""Tracks real ships' courses under simulated radars with Harbor Watch and with Stone Soup, and scores both alike.

Needs Stone Soup: micromamba create -p ENV -c conda-forge stonesoup
"""

import argparse
import csv
import json
import math
import subprocess
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
from scipy.interpolate import PchipInterpolator
from scipy.optimize import linear_sum_assignment
from stonesoup.dataassociator.neighbour import GNNWith2DAssignment
from stonesoup.deleter.time import UpdateTimeDeleter
from stonesoup.hypothesiser.distance import DistanceHypothesiser
from stonesoup.initiator.simple import MultiMeasurementInitiator
from stonesoup.measures import Mahalanobis
from stonesoup.models.measurement.linear import LinearGaussian
from stonesoup.models.transition.linear import CombinedLinearGaussianTransitionModel, ConstantVelocity
from stonesoup.predictor.kalman import KalmanPredictor
from stonesoup.tracker.simple import MultiTargetTracker
from stonesoup.types.detection import Detection
from stonesoup.types.state import GaussianState
from stonesoup.updater.kalman import KalmanUpdater

LAUNCHER = Path(__file__).resolve().parents[3] / "harbor-watch"
START = datetime(2027, 1, 1, 0, 0, 0, 137_000, tzinfo=UTC)
METRES_PER_DEGREE = 111_050
RADARS = [(-9_000, -4_000), (8_000, -7_000), (1_000, 10_000)]
PERIOD_S = 2.4
DETECTION = 0.9
CLUTTER_SHARE = 0.05
RANGE_ERROR_M = 10
BEARING_ERROR_RAD = math.radians(0.15)
GATE_M = 50
WARM_UP_S = 30
SKIPPED_S = 600

# The tracks that are shown at each whole second: id -> (east, north).
Pictures = dict[int, dict[str, tuple[float, float]]]


@dataclass(frozen=True)
class Plot:
    position: np.ndarray
    along_m: float
    across_m: float
    bearing: float

    def covariance(self) -> np.ndarray:
        along = np.array([math.sin(self.bearing), math.cos(self.bearing)])
        across = np.array([along[1], -along[0]])
        return self.along_m**2 * np.outer(along, along) + self.across_m**2 * np.outer(across, across)


@dataclass(frozen=True)
class Scan:
    radar: int
    number: int
    seconds: float
    plots: list[Plot]


class Harbor:
    """The ships nearest the recording's centre that it follows throughout, on a local plane."""

    def __init__(self, path: Path, ships: int, seconds: int) -> None:
        fixes: dict[str, dict[float, tuple[float, float]]] = defaultdict(dict)
        with path.open(newline="") as file:
            for row in csv.DictReader(file):
                at = datetime.fromisoformat(row["BaseDateTime"]).timestamp()
                fixes[row["MMSI"]][at] = (float(row["LON"]), float(row["LAT"]))
        first = min(min(times) for times in fixes.values()) + SKIPPED_S
        self.centre = np.median([next(iter(times.values())) for times in fixes.values()], axis=0)
        self.scale = METRES_PER_DEGREE * np.array([math.cos(math.radians(self.centre[1])), 1])
        courses = [
            PchipInterpolator(np.array(sorted(times)) - first, [self.to_plane(*times[at]) for at in sorted(times)])
            for times in fixes.values()
            if min(times) <= first and max(times) >= first + seconds
        ]
        self.courses = sorted(courses, key=lambda course: np.linalg.norm(course(0)))[:ships]

    def to_plane(self, lon: float, lat: float) -> np.ndarray:
        return (np.array([lon, lat]) - self.centre) * self.scale

    def positions(self, seconds: float) -> np.ndarray:
        return np.array([course(seconds) for course in self.courses])


def observe(harbor: Harbor, seconds: int, random: np.random.Generator) -> list[Scan]:
    """Each scan is instantaneous and unbiased, which is what Stone Soup's tracker expects."""
    reach = np.abs(harbor.positions(0)).max()
    scans = []
    for turn in range(int(seconds / PERIOD_S * len(RADARS))):
        radar, at = turn % len(RADARS), turn * PERIOD_S / len(RADARS)
        seen = [ship for ship in harbor.positions(at) if random.random() < DETECTION]
        seen += list(random.uniform(-reach, reach, (random.poisson(CLUTTER_SHARE * len(seen)), 2)))
        plots = []
        for east, north in np.array(seen) - RADARS[radar]:
            distance = math.hypot(east, north) + random.normal(0, RANGE_ERROR_M)
            bearing = math.atan2(east, north) + random.normal(0, BEARING_ERROR_RAD)
            position = RADARS[radar] + distance * np.array([math.sin(bearing), math.cos(bearing)])
            plots.append(Plot(position, RANGE_ERROR_M, distance * BEARING_ERROR_RAD, bearing))
        scans.append(Scan(radar, turn // len(RADARS), at, plots))
    return scans


def observation_lines(harbor: Harbor, scans: list[Scan]) -> list[str]:
    lines: list[str] = []
    for scan in scans:
        for plot in scan.plots:
            lon, lat = harbor.centre + plot.position / harbor.scale
            line = {
                "sensor": f"radar-{scan.radar}",
                "seq": len(lines),
                "time": round((START.timestamp() + scan.seconds) * 1000),
                "lat": lat,
                "lon": lon,
                "err_m": max(plot.along_m, plot.across_m),
                "err_minor_m": min(plot.along_m, plot.across_m),
                "err_axis_deg": (math.degrees(plot.bearing) + (90 if plot.across_m > plot.along_m else 0)) % 180,
                "scan": scan.number,
            }
            lines.append(json.dumps(line) + "\n")
    return lines


def track_with_harbor_watch(harbor: Harbor, scans: list[Scan], seconds: int) -> tuple[Pictures, float]:
    subprocess.run([LAUNCHER, "--version"], check=True, capture_output=True)
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
        file.writelines(observation_lines(harbor, scans))
        file.flush()
        began = time.perf_counter()
        output = subprocess.run([LAUNCHER, "track", file.name], check=True, capture_output=True, text=True).stdout
        took = time.perf_counter() - began
    updates = [json.loads(line) for line in reversed(output.splitlines())]
    live: dict[str, dict] = {}
    pictures: Pictures = {}
    for second in range(seconds):
        now_ms = (START.timestamp() + second) * 1000
        while updates and updates[-1].get("time", 0) <= now_ms:
            update = updates.pop()
            live[update["track"]] = update
        live = {track: update for track, update in live.items() if update["status"] == "live"}
        pictures[second] = {track: reckon(harbor, update, now_ms) for track, update in live.items()}
    return pictures, took


def reckon(harbor: Harbor, update: dict, now_ms: float) -> tuple[float, float]:
    run = update["speed_mps"] * (now_ms - update["time"]) / 1000
    course = math.radians(update["course_deg"])
    east, north = harbor.to_plane(update["lon"], update["lat"])
    return east + run * math.sin(course), north + run * math.cos(course)


def track_with_stone_soup(scans: list[Scan], seconds: int, noise: float) -> tuple[Pictures, float]:
    """Global nearest neighbour over a constant-velocity Kalman filter, as in Stone Soup's tutorials."""
    predictor = KalmanPredictor(CombinedLinearGaussianTransitionModel([ConstantVelocity(noise)] * 2))
    updater = KalmanUpdater(None)
    associator = GNNWith2DAssignment(DistanceHypothesiser(predictor, updater, Mahalanobis(), missed_distance=4))
    prior = GaussianState(np.zeros((4, 1)), np.diag([0, 36, 0, 36]))
    initiator = MultiMeasurementInitiator(
        prior, UpdateTimeDeleter(timedelta(seconds=2)), associator, updater, min_points=4, updates_only=True
    )
    detector = [(START + timedelta(seconds=scan.seconds), detections(scan)) for scan in scans]
    tracker = MultiTargetTracker(initiator, UpdateTimeDeleter(timedelta(seconds=5)), detector, associator, updater)
    pictures: Pictures = {}
    began = time.perf_counter()
    for scan, (_, tracks) in zip(scans, tracker, strict=True):
        second = math.ceil(scan.seconds - 1e-6)
        states = {track.id: np.ravel(track.state_vector) for track in tracks}
        ahead = second - scan.seconds
        pictures[second] = {track: (x + u * ahead, y + v * ahead) for track, (x, u, y, v) in states.items()}
    return {second: pictures[second] for second in range(seconds)}, time.perf_counter() - began


def detections(scan: Scan) -> set[Detection]:
    at = START + timedelta(seconds=scan.seconds)
    return {
        Detection(plot.position, timestamp=at, measurement_model=LinearGaussian(4, (0, 2), plot.covariance()))
        for plot in scan.plots
    }


def score(harbor: Harbor, pictures: Pictures) -> str:
    ships = shown = switches = 0
    misses: list[float] = []
    last_track: dict[int, str] = {}
    for second in range(WARM_UP_S, len(pictures)):
        truth, tracks = harbor.positions(second), list(pictures[second])
        places = np.array([pictures[second][track] for track in tracks]).reshape(-1, 2)
        squared = np.minimum(((truth[:, None] - places[None]) ** 2).sum(axis=2), GATE_M**2)
        for ship, index in zip(*linear_sum_assignment(squared), strict=True):
            if squared[ship, index] < GATE_M**2:
                misses.append(squared[ship, index])
                switches += last_track.setdefault(ship, tracks[index]) != tracks[index]
                last_track[ship] = tracks[index]
        ships += len(truth)
        shown += len(tracks)
    gospa = math.sqrt((sum(misses) + GATE_M**2 / 2 * (ships + shown - 2 * len(misses))) / ships)
    return (
        f"complete {100 * len(misses) / ships:.1f}%, spurious {100 * (1 - len(misses) / shown):.1f}%, "
        f"RMS {math.sqrt(np.mean(misses)):.1f} m, GOSPA {gospa:.1f} m, {3600 * switches / ships:.1f} switches a ship-hour"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("csv", type=Path, help="AIS positions with columns BaseDateTime, LON, LAT and MMSI")
    parser.add_argument("--ships", type=int, default=40)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--noise", type=float, nargs="*", default=[0.01, 0.1], help="Stone Soup's, in m2/s3: one run each"
    )
    options = parser.parse_args()
    harbor = Harbor(options.csv, options.ships, options.seconds)
    scans = observe(harbor, options.seconds, np.random.default_rng(options.seed))
    start = harbor.positions(0)
    rafted = (np.sort(np.linalg.norm(start[:, None] - start[None], axis=2))[:, 1] < 30).sum()
    print(f"{len(start)} ships, {rafted} within 30 m of another; {sum(len(scan.plots) for scan in scans)} plots")
    pictures, took = track_with_harbor_watch(harbor, scans, options.seconds)
    print(f"Harbor Watch: {score(harbor, pictures)}; {took:.1f} s with the JVM's start")
    for noise in options.noise:
        pictures, took = track_with_stone_soup(scans, options.seconds, noise)
        print(f"Stone Soup, noise {noise}: {score(harbor, pictures)}; {took:.1f} s")


if __name__ == "__main__":
    main()
