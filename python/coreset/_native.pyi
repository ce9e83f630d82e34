"""The C++ reader, solver and search; src/python_extension/native.cc binds them. A thread_count of 0 uses every core."""

from os import PathLike
from typing import Any

import numpy as np
from numpy.typing import NDArray

class ReaderOptions:
    feature_columns: list[str]
    default_feature_columns: list[str]
    model_tensor_layout: str | None
    ignore_columns: list[str]
    id_column: str
    weight_column: str
    skip_invalid_rows: bool

class RowReader:
    feature_names: list[str]
    vector_column: str
    tensor_layout: str
    skipped_row_count: int
    def describe_skipped_row(self) -> str: ...
    def read_rows(
        self, min_value_count: int, /
    ) -> tuple[
        NDArray[Any], NDArray[Any] | None, NDArray[np.float64] | None, NDArray[np.uint64], NDArray[np.float32] | None
    ]: ...

class ColumnTransform:
    means: list[float]
    scales: list[float]
    is_cosine: bool
    skips_zero_vectors: bool

class Model:
    centers: NDArray[np.float64]
    transform: ColumnTransform
    feature_names: list[str]
    vector_column: str
    tensor_layout: str
    job_id: str
    def find_tensor_layout(self) -> str | None: ...
    def list_feature_columns(self) -> list[str]: ...

class FitOptions:
    k: int
    seed: int
    should_standardize: bool
    is_cosine: bool
    skips_zero_vectors: bool
    max_rounding_error: float | None
    feature_names: list[str]

class Predictor:
    model: Model
    def __init__(self, model: Model, /) -> None: ...
    def find_labels(
        self, rows: NDArray[Any], row_indexes: NDArray[np.uint64] | None, needs_costs: bool, thread_count: int
    ) -> tuple[NDArray[np.int64], NDArray[np.float64]]: ...
    def compute_distances(
        self, rows: NDArray[Any], row_indexes: NDArray[np.uint64] | None, thread_count: int
    ) -> NDArray[np.float64]: ...

def open_arrow_stream(capsule: object, options: ReaderOptions, /) -> RowReader: ...
def is_cost_resolved(rounding_cost: float, cost: float, max_relative_error: float, /) -> bool: ...
def precedes_naturally(left: str, right: str, /) -> bool: ...
def check_initial_feature_names(initial_names: list[str], row_names: list[str], /) -> None: ...
def read_model(path: str | PathLike[str], /) -> Model: ...
def write_model(path: str | PathLike[str], model: Model, /) -> None: ...
def fit_in_memory(
    rows: NDArray[Any],
    weights: NDArray[np.float64] | None,
    initial_centers: NDArray[np.float64] | None,
    options: FitOptions,
    thread_count: int,
) -> tuple[Model, NDArray[Any], NDArray[np.float64], list[float], float, list[int], str | None]: ...
