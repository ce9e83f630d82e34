"""Data with the distributions that applications produce: embeddings, activations, counts, tables and time series."""

from collections.abc import Callable
from functools import partial

import numpy as np

from harness.arrays import FloatArray
from harness.datasets import Dataset, Random, Shape, compute_zipf_shares, split_unevenly

RowGenerator = Callable[[Shape, Random], FloatArray]


def _draw_latent_rows(shape: Shape, random: Random, rank: int) -> FloatArray:
    """Overlapping clusters of `rank` dimensions, mapped linearly to columns of about unit variance."""
    labels = random.choice(4 * shape.k, shape.row_count, p=compute_zipf_shares(4 * shape.k, 0.7))
    latent_rows = random.standard_normal((shape.row_count, rank), np.float32)
    latent_rows += 0.7 * random.standard_normal((4 * shape.k, rank), np.float32)[labels]
    return np.asarray(latent_rows @ random.standard_normal((rank, shape.dimension), np.float32) / (1.5 * rank) ** 0.5)


def _normalize_rows(rows: FloatArray) -> FloatArray:
    normalized_rows: FloatArray = rows / np.linalg.norm(rows, axis=1, keepdims=True).clip(1e-30)
    return normalized_rows


def draw_embeddings(shape: Shape, random: Random) -> FloatArray:
    """Unit vectors with a common mean, a decaying spectrum and isotropic noise."""
    rows = _draw_latent_rows(shape, random, 24) + _draw_latent_rows(shape, random, shape.dimension) / 2
    return _normalize_rows(rows + random.standard_normal(shape.dimension, np.float32))


def draw_int8_embeddings(shape: Shape, random: Random) -> FloatArray:
    return np.rint(40 * _draw_latent_rows(shape, random, 32)).clip(-128, 127)


def draw_sign_bits(shape: Shape, random: Random) -> FloatArray:
    return (_draw_latent_rows(shape, random, 32) > 0).astype(np.float32)


def draw_relu_activations(shape: Shape, random: Random) -> FloatArray:
    return np.maximum(0, _draw_latent_rows(shape, random, 24) - random.uniform(0, 2, shape.dimension))


def draw_softmax_outputs(shape: Shape, random: Random) -> FloatArray:
    rows = np.exp(4 * _draw_latent_rows(shape, random, 32))
    probabilities: FloatArray = rows / rows.sum(axis=1, keepdims=True)
    return probabilities


def draw_binary_features(shape: Shape, random: Random) -> FloatArray:
    """Independent flags, of which about four are set."""
    rates = 4 * compute_zipf_shares(shape.dimension, 0.3)
    return (random.random((shape.row_count, shape.dimension), np.float32) < rates).astype(np.float32)


def draw_tf_idf(shape: Shape, random: Random) -> FloatArray:
    """Unit-length documents of about 12 words."""
    rates = np.array([random.permutation(compute_zipf_shares(shape.dimension, 0.8)) for _ in range(3 * shape.k)])
    counts = random.poisson(12 * rates[random.integers(len(rates), size=shape.row_count)])
    return _normalize_rows(counts * np.log(shape.row_count / (1 + np.count_nonzero(counts, axis=0))))


def draw_ratings(shape: Shape, random: Random) -> FloatArray:
    """Ratings of 1 to 5, and 0 where a user of log-normal activity has rated nothing."""
    rates = 0.05 * random.lognormal(0, 1, (shape.row_count, 1)) * random.lognormal(0, 0.7, shape.dimension)
    ratings: FloatArray = np.rint(3.5 + _draw_latent_rows(shape, random, 8)).clip(1, 5)
    return ratings * (random.random(rates.shape) < rates)


def draw_spend(shape: Shape, random: Random) -> FloatArray:
    """Log-normal amounts in cents, 70% of which are 0."""
    logarithms = _draw_latent_rows(shape, random, 6) + random.standard_normal((shape.row_count, shape.dimension))
    return np.round(np.exp(3 + logarithms) * (random.random(logarithms.shape) < 0.3), 2)


def draw_mixed_scales(shape: Shape, random: Random) -> FloatArray:
    """Flags, counts, uniform and log-normal columns, with scales from 1e-3 to 1e4."""
    rows = _draw_latent_rows(shape, random, 12)
    rows[:, 0::4] = rows[:, 0::4] > 0.5
    rows[:, 1::4] = random.poisson(np.exp(rows[:, 1::4]))
    rows[:, 2::4] = random.random(rows[:, 2::4].shape)
    rows[:, 3::4] = np.exp(rows[:, 3::4])
    return rows * 10 ** random.uniform(-3, 4, shape.dimension)


def draw_missing_value_codes(shape: Shape, random: Random) -> FloatArray:
    """0.5% of the values are -9999."""
    rows = _draw_latent_rows(shape, random, 12)
    return np.where(random.random(rows.shape, np.float32) < 0.005, np.float32(-9999), rows)


def draw_random_walk(shape: Shape, random: Random) -> FloatArray:
    """Noisy readings of a drifting state, in time order."""
    steps = random.standard_normal((shape.row_count, shape.dimension), np.float32)
    noise = random.standard_normal(steps.shape, np.float32)
    return np.asarray(np.cumsum(steps, axis=0) * (4 * shape.k / shape.row_count) ** 0.5 + noise / 2)


def draw_signal_windows(shape: Shape, random: Random) -> FloatArray:
    """Overlapping windows of one autoregressive signal with a daily period, in time order."""
    length = shape.row_count + shape.dimension - 1
    signal = np.convolve(random.standard_normal(length), 0.9 ** np.arange(64), "same") + np.sin(np.arange(length) / 15)
    return np.lib.stride_tricks.sliding_window_view(signal.astype(np.float32), shape.dimension)


def draw_manifold(rank: int, shape: Shape, random: Random) -> FloatArray:
    """Random Fourier features of a cube of `rank` dimensions."""
    frequencies = random.standard_normal((rank, shape.dimension), np.float32) * (24 / rank**1.5)
    phases = random.uniform(0, 2 * np.pi, shape.dimension).astype(np.float32)
    return np.asarray(np.cos(random.random((shape.row_count, rank), np.float32) @ frequencies + phases))


def draw_uniform_cube(shape: Shape, random: Random) -> FloatArray:
    return random.random((shape.row_count, shape.dimension), np.float32)


def draw_locations(shape: Shape, random: Random) -> FloatArray:
    """Cities with Zipf populations and heavy-tailed outskirts."""
    labels = random.choice(20 * shape.k, shape.row_count, p=compute_zipf_shares(20 * shape.k, 1.0))
    offsets = 0.05 * random.standard_t(3, (shape.row_count, shape.dimension))
    return random.uniform(30, 50, (20 * shape.k, shape.dimension))[np.sort(labels)] + offsets


def draw_mostly_zero_rows(shape: Shape, random: Random) -> FloatArray:
    """70% of the rows are 0, which is also the mean of the others."""
    rows = random.standard_normal((shape.row_count, shape.dimension), np.float32)
    return rows * (random.random((shape.row_count, 1)) < 0.3)


def draw_constant_columns(share: float, shape: Shape, random: Random) -> FloatArray:
    """Unclustered rows, in which `share` of the columns are always 0."""
    rows = random.standard_normal((shape.row_count, shape.dimension), np.float32)
    rows[:, : round(share * shape.dimension)] = 0
    return rows


def draw_few_flags(shape: Shape, random: Random) -> FloatArray:
    """An eighth of the columns are 0 or 1, and the others vary by a thousandth of that."""
    rows = random.standard_normal((shape.row_count, shape.dimension), np.float32) / 2000
    flag_count = max(1, shape.dimension // 8)
    rows[:, :flag_count] = rows[:, :flag_count] > 0
    return rows


def draw_numbers_and_category(shape: Shape, random: Random) -> FloatArray:
    """Columns with a standard deviation of 0.6, and one one-hot field in the other half of the columns."""
    rows = 0.6 * random.standard_normal((shape.row_count, shape.dimension), np.float32)
    category_count = max(1, shape.dimension // 2)
    rows[:, :category_count] = random.integers(category_count, size=(shape.row_count, 1)) == np.arange(category_count)
    return rows


def draw_numbers_and_strong_category(shape: Shape, random: Random) -> FloatArray:
    """As draw_numbers_and_category, but the field is 0.36 of the rows' radius: just too weak for k-means to find."""
    rows = draw_numbers_and_category(shape, random)
    category_count = max(1, shape.dimension // 2)
    rows[:, :category_count] *= 0.36 * 0.6 * (shape.dimension - category_count) ** 0.5
    return rows


def draw_mixed_record_types(shape: Shape, random: Random) -> FloatArray:
    """As draw_numbers_and_category, but 30% of the rows are constant in the numeric columns and vary in the others."""
    rows = draw_numbers_and_category(shape, random)
    indexes, category_count = np.flatnonzero(random.random(shape.row_count) < 0.3), max(1, shape.dimension // 2)
    rows[indexes, :category_count] = 0.6 * random.standard_normal((len(indexes), category_count))
    rows[indexes, category_count:] = 3
    return rows


def _generate_dataset(draw_rows: RowGenerator, shape: Shape, random: Random) -> Dataset:
    return split_unevenly(draw_rows(shape, random), shape.k)


def generate_sorted_regions(region_count: int, shape: Shape, random: Random) -> Dataset:
    """Embeddings sorted by their first column, on two sites per region."""
    rows = draw_embeddings(shape, random)
    return split_unevenly(rows[np.argsort(rows[:, 0])], shape.k, 2 * region_count, region_count)


_ROW_GENERATORS: dict[str, RowGenerator] = {
    "embeddings": draw_embeddings,
    "int8_embeddings": draw_int8_embeddings,
    "sign_bits": draw_sign_bits,
    "relu_activations": draw_relu_activations,
    "softmax_outputs": draw_softmax_outputs,
    "binary_features": draw_binary_features,
    "tf_idf": draw_tf_idf,
    "ratings": draw_ratings,
    "spend": draw_spend,
    "mixed_scales": draw_mixed_scales,
    "missing_value_codes": draw_missing_value_codes,
    "random_walk": draw_random_walk,
    "signal_windows": draw_signal_windows,
    "manifold_2": partial(draw_manifold, 2),
    "manifold_6": partial(draw_manifold, 6),
    "uniform_cube": draw_uniform_cube,
    "locations": draw_locations,
    "few_flags": draw_few_flags,
    "numbers_and_category": draw_numbers_and_category,
    "numbers_and_strong_category": draw_numbers_and_strong_category,
    "mixed_record_types": draw_mixed_record_types,
    "mostly_zero_rows": draw_mostly_zero_rows,
    **{f"constant_{percent}_percent": partial(draw_constant_columns, percent / 100) for percent in (3, 30)},
}
APPLICATION_KINDS: dict[str, Callable[[Shape, Random], Dataset]] = {
    **{name: partial(_generate_dataset, draw_rows) for name, draw_rows in _ROW_GENERATORS.items()},
    "sorted_16_regions": partial(generate_sorted_regions, 16),
}
