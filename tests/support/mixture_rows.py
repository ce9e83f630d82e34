"""Rows from mixtures of Gaussians."""

import numpy as np

DIMENSION = 24
K = 12


def make_rows(means, row_count, seed):
    random = np.random.default_rng(seed)
    rows = means[random.integers(len(means), size=row_count)] + random.normal(size=(row_count, means.shape[1]))
    return rows.astype(np.float32)


def make_means(seed, count=K, dimension=DIMENSION):
    return np.random.default_rng(seed).normal(scale=4, size=(count, dimension))


def generate_mixture(random, means, row_count, deviation):
    return random.choice(means, row_count) + deviation * random.normal(size=(row_count, means.shape[1]))


def replace_noise_with_weak_topics(random):
    k, dimension, row_count = 140, 256, 200_000
    means = 0.23 * random.normal(size=(k, dimension))
    return k, 1.026 * random.normal(size=(row_count, dimension)), generate_mixture(random, means, row_count, 1)
