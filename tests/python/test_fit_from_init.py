"""A fit from `init` in this process is compared with a fit from scratch."""

import numpy as np

import coreset


def test_fit_from_init_costs_about_as_much_as_a_cold_fit():
    random = np.random.default_rng(218)
    topics = random.normal(size=(150, 60))
    earlier_rows, rows = topics[random.integers(0, 150, (2, 2000))] + 1.5 * random.normal(size=(2, 2000, 60))
    options = {"n_clusters": 2, "metric": "cosine", "thread_count": 2}
    centers = coreset.CoresetKMeans(**options).fit(earlier_rows).cluster_centers_
    cold_cost = coreset.CoresetKMeans(**options).fit(rows).inertia_
    assert coreset.CoresetKMeans(init=centers, **options).fit(rows).inertia_ <= 1.007 * cold_cost
