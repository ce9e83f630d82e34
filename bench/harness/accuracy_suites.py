"""The cases behind each table of docs/accuracy.md."""

from functools import partial

from harness.accuracy_case import Case
from harness.data_kinds import DATA_KINDS
from harness.datasets import Shape
from harness.structured_kinds import STRUCTURED_KINDS

CENTER_KINDS = ("nightly", "overlapping_clusters", "image_patches", "unclustered")
# The tests compare the first two with their exact answers.
OMITTED_KINDS = ("fewer_distinct_rows_than_k", "one_distinct_row", "fashion_mnist", *STRUCTURED_KINDS)
GENERAL_KINDS = [kind for kind in DATA_KINDS if kind not in OMITTED_KINDS]
make_ascent_case = partial(Case, is_full_search=False)

SUITES: dict[str, list[Case]] = {
    "centers": [
        make_ascent_case(kind, shape, epsilon, step_count=0)
        for epsilon in (0.1, 0.05)
        for shape in (
            Shape(50_000, 64, 1000),
            Shape(200_000, 64, 1000),
            Shape(100_000, 256, 500),
            Shape(1_000_000, 64, 500),
        )
        for kind in CENTER_KINDS
    ],
    "kinds": [
        *(Case(kind, Shape(100_000, 256, 24), step_count=100) for kind in GENERAL_KINDS),
        *(Case(kind, Shape(100_000, 49, 24), 0.1, seed=101, step_count=100) for kind in GENERAL_KINDS),
        *(Case("fashion_mnist", Shape(k=17), epsilon, step_count=100) for epsilon in (0.05, 0.1)),
    ],
    "parameters": [
        make_ascent_case(kind, shape, epsilon, step_count=step_count, baseline_run_count=baseline_run_count)
        for kind in ("unclustered", "nightly")
        for shape, epsilon, step_count, baseline_run_count in (
            *((Shape(200_000, 32, 24), epsilon, 200, 3) for epsilon in (0.2, 0.1, 0.05)),
            (Shape(1_000_000, 32, 24), 0.02, 100, 3),
            (Shape(3_000_000, 32, 24), 0.01, 60, 3),
            *((Shape(200_000, 32, k), 0.05, 200, 3) for k in (1, 2, 5)),
            (Shape(500_000, 32, 100), 0.05, 100, 3),
            (Shape(2_000_000, 32, 500), 0.05, 30, 1),
            *((Shape(200_000, dimension, 24), 0.05, 200, 3) for dimension in (1, 2, 4, 8, 16, 17, 64, 128)),
            (Shape(100_000, 1024, 24), 0.05, 100, 3),
        )
    ],
    "structure": [
        *(Case(kind, Shape(100_000, 256, 24), step_count=30) for kind in STRUCTURED_KINDS),
        *(Case(kind, Shape(100_000, 256, 24)) for kind in ("rank_8_split_16", "rank_32_split_16", "distinct_rows_50k")),
    ],
    "20m": [
        *(make_ascent_case("nightly", Shape(20_000_000, 36, 200), epsilon, step_count=30) for epsilon in (0.05, 0.1)),
        *(
            make_ascent_case(
                "nightly",
                Shape(20_000_000, 36, 5000),
                epsilon,
                step_count=0,
                baseline_run_count=1,
                seeding_row_count=1_000_000,
            )
            for epsilon in (0.05, 0.1)
        ),
    ],
}
