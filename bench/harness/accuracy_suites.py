"""The cases behind docs/accuracy.md."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

from harness.accuracy_case import Case
from harness.application_kinds import APPLICATION_KINDS
from harness.data_kinds import DATA_KINDS, ZERO_COST_KINDS
from harness.datasets import Shape
from harness.field_kinds import FIELD_KINDS
from harness.sampling_kinds import SAMPLING_KINDS
from harness.structured_kinds import STRUCTURED_KINDS

DEFAULT_SEED = 9043  # No test uses it, and no constant was chosen on it.
OTHER_KINDS = {*ZERO_COST_KINDS, *STRUCTURED_KINDS, *APPLICATION_KINDS, "fashion_mnist"}
GENERAL_KINDS = [kind for kind in DATA_KINDS if kind not in OTHER_KINDS]
SWEEP_KINDS = ("unclustered", "nightly", "sphere_16", "sums_of_3_in_3k")
# With enough rows per center that a job reads only part of each site.
INDEX_KINDS = (
    *SAMPLING_KINDS,
    "outlier_site",
    "few_far_rows",
    "duplicates",
    "tight_clusters",
    "timestamp_column",
    "heavy_tails",
)
# Release 0.1.0 broke a promise on these.
REGRESSION_SHAPES = {
    "fields_2_norm_0.5": Shape(3_000_000, 256, 300),
    "weak_one_hot": Shape(400_000, 1024, 32),
    "weak_field_on_fixed_axes": Shape(400_000, 256, 64),
    "weak_topics": Shape(800_000, 256, 200),
}
make_ascent_case = partial(Case, is_full_search=False)


@dataclass(frozen=True)
class Row:
    labels: list[str]
    cases: list[Case]


@dataclass(frozen=True)
class Table:
    header: list[str]  # A title for each of a row's labels, then for each of its cases.
    rows: list[Row]


def build_kind_table(kinds: Iterable[str], seed: int) -> Table:
    columns: dict[str, Callable[..., Case]] = {
        "A": partial(Case, shape=Shape(240_000, 256, 24)),
        "B": partial(Case, shape=Shape(240_000, 49, 24)),
        "C": partial(make_ascent_case, shape=Shape(1_000_000, 64, 100)),
        "D": partial(make_ascent_case, shape=Shape(400_000, 121, 100), epsilon=0.1),
    }
    return Table(
        ["Data", *columns], [Row([f"`{kind}`"], [make(kind, seed=seed) for make in columns.values()]) for kind in kinds]
    )


def build_sweep_table(kinds: tuple[str, ...], settings: list[tuple[Shape, float]], seed: int) -> Table:
    rows = [
        Row(
            [f"{shape.row_count:,} x {shape.dimension:,}", f"{shape.k:,}", str(epsilon)],
            [make_ascent_case(kind, shape, epsilon, seed) for kind in kinds],
        )
        for shape, epsilon in settings
    ]
    return Table(["Rows x d", "k", "ε", *(f"`{kind}`" for kind in kinds)], rows)


def build_shape_table(make_case: Callable[..., Case], shapes: dict[str, Shape], seed: int) -> Table:
    rows = [
        Row(
            [f"`{kind}`", f"{shape.row_count:,} x {shape.dimension:,}", str(shape.k)],
            [make_case(kind, shape, seed=seed)],
        )
        for kind, shape in shapes.items()
    ]
    return Table(["Data", "Rows x d", "k", "Error"], rows)


def build_fashion_mnist_table(seed: int) -> Table:
    epsilons = (0.05, 0.1)
    rows = [
        Row([str(k)], [Case("fashion_mnist", Shape(70_000, 784, k), epsilon, seed) for epsilon in epsilons])
        for k in (10, 50)
    ]
    return Table(["k", *(f"ε = {epsilon}" for epsilon in epsilons)], rows)


SUITES: dict[str, Callable[[int], Table]] = {
    "general": partial(build_kind_table, GENERAL_KINDS),
    "applications": partial(build_kind_table, APPLICATION_KINDS),
    "structure": partial(build_kind_table, STRUCTURED_KINDS),
    "fields": partial(build_shape_table, make_ascent_case, dict.fromkeys(FIELD_KINDS, Shape(1_000_000, 128, 32))),
    "index": partial(
        build_shape_table, partial(Case, step_count=50), dict.fromkeys(INDEX_KINDS, Shape(8_000_000, 24, 32))
    ),
    "regressions": partial(build_shape_table, partial(make_ascent_case, step_count=100), REGRESSION_SHAPES),
    "fashion_mnist": build_fashion_mnist_table,
    "parameters": partial(
        build_sweep_table,
        SWEEP_KINDS,
        [
            (Shape(4_000_000, 32, 24), 0.01),
            (Shape(1_500_000, 32, 24), 0.02),
            *((Shape(500_000, 32, 100), epsilon) for epsilon in (0.1, 0.13, 0.2, 0.5)),
            *((Shape(max(240_000, 10_000 * k), 32, k), 0.05) for k in (1, 2, 5, 24, 100)),
            (Shape(4_000_000, 32, 500), 0.05),
            *((Shape(240_000, dimension, 24), 0.05) for dimension in (1, 2, 4, 8, 16, 17, 128, 1024)),
        ],
    ),
    "constant_columns": partial(
        build_sweep_table,
        ("constant_3_percent", "constant_30_percent", "one_hot_8_fields", "missing_value_codes"),
        [
            (Shape(2_000_000, 64, 20), 0.01),
            (Shape(1_200_000, 64, 20), 0.02),
            (Shape(600_000, 256, 20), 0.02),
            (Shape(1_500_000, 40, 500), 0.05),
            (Shape(240_000, 128, 24), 0.05),
            (Shape(400_000, 256, 200), 0.05),
            (Shape(200_000, 512, 100), 0.05),
        ],
    ),
    "discrete_values": partial(
        build_sweep_table,
        ("sign_bits", "ratings", "binary_features", "few_flags"),
        [
            (Shape(1_200_000, 128, 32), 0.02),
            (Shape(400_000, 20, 40), 0.05),
            (Shape(600_000, 64, 128), 0.05),
            (Shape(400_000, 256, 256), 0.05),
            (Shape(400_000, 128, 256), 0.1),
        ],
    ),
    "weak_structure": partial(
        build_sweep_table,
        (
            "numbers_and_category",
            "numbers_and_strong_category",
            "mixed_record_types",
            "rank_32_one_region",
            "two_fields",
        ),
        [
            (Shape(400_000, 256, 20), 0.02),
            (Shape(300_000, 200, 101), 0.05),
            (Shape(300_000, 256, 129), 0.05),
            (Shape(200_000, 256, 129), 0.1),
        ],
    ),
    "rows_per_center": partial(
        build_sweep_table,
        ("unclustered", "nightly", "overlapping_clusters", "image_patches"),
        [
            *((Shape(row_count, 64, 1000), 0.05) for row_count in (20_000, 50_000, 200_000, 1_000_000)),
            *((Shape(row_count, 256, 500), epsilon) for row_count in (25_000, 100_000) for epsilon in (0.05, 0.1)),
            (Shape(2_400_000, 64, 24), 0.05),
        ],
    ),
}
