"""The scikit-learn estimator."""

import numbers
import warnings
from contextlib import suppress
from pathlib import Path
from typing import Any, Self, Unpack, cast, get_args

import numpy as np
from numpy.typing import ArrayLike, NDArray
from sklearn.base import BaseEstimator, ClassNamePrefixFeaturesOutMixin, ClusterMixin, TransformerMixin
from sklearn.utils import check_array, check_random_state
from sklearn.utils._set_output import _get_output_config
from sklearn.utils.validation import check_is_fitted

from coreset import _native
from coreset.client import Dataset
from coreset.documents import JobOutput, Metric, ReaderOptions, Report, StrPath
from coreset.errors import CoresetError, InvalidArgumentError
from coreset.input_files import RowSource, check_is_not_masked, list_center_columns, list_paths, make_rereadable
from coreset.integer_rounding import check_integer_rounding
from coreset.local_run import run_local_job
from coreset.memory_input import MemoryInput
from coreset.prediction import Predictor
from coreset.program import check_boolean, format_flags, format_reader_flags

# Rows in memory are clustered in this process if they have at most this many values, or rows per center. Above both, a
# temporary cluster avoids two copies of the rows, and gives a small coreset (journal 0282).
MAX_IN_PROCESS_VALUE_COUNT = 1 << 26
MAX_IN_PROCESS_ROWS_PER_CENTER = 1000
MAX_THREAD_COUNT = 4096
# A pickle omits these.
ROW_ATTRIBUTES = ("labels_", "ids_", "coreset_points_", "coreset_weights_")


def check_integer(name: str, value: object, minimum: int, maximum: int) -> int:
    if isinstance(value, bool) or not isinstance(value, numbers.Integral) or not minimum <= int(value) <= maximum:
        raise InvalidArgumentError(f"{name}={value!r}, expected an integer from {minimum} to {maximum}")
    return int(value)


def check_no_sample_weight(sample_weight: ArrayLike | None) -> None:
    if sample_weight is not None:
        raise InvalidArgumentError("sample_weight applies to rows in memory; for files and ingests, pass weight_column")


def check_no_paths(source: object) -> None:
    if list_paths(source):
        raise InvalidArgumentError("X names files, which transform does not read; pass an array or a table")


def describe_model(model: _native.Model) -> dict[str, Any]:
    """Returns the members of a job's report that define the model, apart from its centers."""
    transform = model.transform
    return {
        "job_id": model.job_id or None,
        "parameters": {
            "standardize": bool(transform.means),
            "metric": "cosine" if transform.is_cosine else "euclidean",
            "skip_zero_vectors": transform.skips_zero_vectors,
        },
        "feature_mean": transform.means or None,
        "feature_scale": transform.scales or None,
        "feature_names": model.feature_names,
        "vector_column": model.vector_column or None,
        "tensor_layout": model.tensor_layout or None,
    }


class CoresetKMeans(ClassNamePrefixFeaturesOutMixin, TransformerMixin, ClusterMixin, BaseEstimator):  # type: ignore[misc]
    """k-means through a weighted coreset, on local data or on a running cluster.

    Parameters
    ----------
    n_clusters : The number of centers. There are fewer only if the data has fewer distinct rows.
    init : Centers in the units of the raw rows, from which the fit starts and whose segment IDs it keeps.
    epsilon : The bound on the coreset's relative cost error, from 0.01 to 0.5.
    random_state : The same integer and data give the identical result.
    standardize : Cluster (x - feature_mean_) / feature_scale_. Centers, coreset and costs are in those units.
    metric : "euclidean", or "cosine" to cluster directions.
    skip_zero_vectors : With the cosine metric, give zero vectors the label -1 instead of refusing them.
    warm_start_job_id : An earlier job of the same running cluster, whose segment IDs the result keeps.
    compute_labels : Label every row of local data, which also makes inertia_ and cluster_sizes_ exact.
    thread_count : Compute threads per process; by default one per core.
    show_progress : By default, a progress bar appears on a terminal and in a notebook.

    Attributes
    ----------
    cluster_centers_, cluster_sizes_, inertia_ : The centers, their total weights, and the cost on all rows.
    labels_, ids_ : Each row's label, and its ID if it has one. Absent for a Dataset, whose labels stay at the sites.
    coreset_points_, coreset_weights_ : The coreset, for any solver that takes weights.
    feature_mean_, feature_scale_ : None unless standardize is set.
    job_id_, report_ : The job and its report. A fit in this process has no job ID, and a short report.
    """

    cluster_centers_: NDArray[np.float64]
    cluster_sizes_: NDArray[np.float64]
    inertia_: float
    labels_: NDArray[np.int64]
    ids_: NDArray[Any]
    _predictor: Predictor

    def __init__(
        self,
        n_clusters: int = 8,
        *,
        init: ArrayLike | None = None,
        epsilon: float = 0.05,
        random_state: int | np.random.RandomState | None = 0,
        standardize: bool = False,
        metric: Metric = "euclidean",
        skip_zero_vectors: bool = False,
        warm_start_job_id: str | None = None,
        compute_labels: bool = True,
        thread_count: int | None = None,
        show_progress: bool | None = None,
    ) -> None:
        self.n_clusters = n_clusters
        self.init = init
        self.epsilon = epsilon
        self.random_state = random_state
        self.standardize = standardize
        self.metric = metric
        self.skip_zero_vectors = skip_zero_vectors
        self.warm_start_job_id = warm_start_job_id
        self.compute_labels = compute_labels
        self.thread_count = thread_count
        self.show_progress = show_progress

    def fit(
        self,
        X: RowSource | Dataset,
        y: object = None,
        sample_weight: ArrayLike | None = None,
        **reader_options: Unpack[ReaderOptions],
    ) -> Self:
        """Clusters an array, a table with the Arrow stream interface, files, a directory or a Dataset."""
        self._clear_fit()
        try:
            self._fit_source(X, sample_weight, reader_options)
        except BaseException:
            self._clear_fit()
            raise
        return self

    def fit_predict(
        self,
        X: RowSource,
        y: object = None,
        sample_weight: ArrayLike | None = None,
        **reader_options: Unpack[ReaderOptions],
    ) -> NDArray[np.int64]:
        if isinstance(X, Dataset):
            raise InvalidArgumentError("a Dataset's labels stay at its sites; call fit, then Client.assign_labels")
        if not self.compute_labels:
            raise InvalidArgumentError("fit_predict has compute_labels=False, expected True")
        return self.fit(X, sample_weight=sample_weight, **reader_options).labels_

    def fit_transform(
        self,
        X: RowSource,
        y: object = None,
        sample_weight: ArrayLike | None = None,
        **reader_options: Unpack[ReaderOptions],
    ) -> NDArray[np.float64]:
        check_no_paths(X)
        X = make_rereadable(X)
        return self.fit(X, sample_weight=sample_weight, **reader_options).transform(X, **reader_options)

    def predict(self, X: RowSource, **reader_options: Unpack[ReaderOptions]) -> NDArray[np.int64]:
        """Returns the index of each row's nearest center. Columns that the model does not name are ignored."""
        return self._label_rows(X, reader_options, None, needs_cost=False)[0]

    def score(
        self,
        X: RowSource,
        y: object = None,
        sample_weight: ArrayLike | None = None,
        **reader_options: Unpack[ReaderOptions],
    ) -> float:
        """Returns the negative weighted cost of the centers on `X`."""
        return -self._label_rows(X, reader_options, sample_weight, needs_cost=True)[1]

    def transform(self, X: RowSource, **reader_options: Unpack[ReaderOptions]) -> NDArray[np.float64]:
        """Returns each row's distance to each center, which is NaN for a skipped zero vector."""
        predictor = self._get_predictor()
        check_no_paths(X)
        distances, row_indexes = predictor.compute_distances(
            predictor.read_chunks(X, reader_options), self._get_thread_count()
        )
        if reader_options.get("skip_invalid_rows") and _get_output_config("transform", self)["dense"] == "pandas":
            import pandas as pd  # type: ignore[import-untyped]

            # scikit-learn would give an array the index of all rows of X.
            index = X.index[row_indexes] if isinstance(X, pd.DataFrame | pd.Series) else row_indexes
            return cast(NDArray[np.float64], pd.DataFrame(distances, index=index))
        return distances

    def save(self, path: StrPath) -> None:
        """Writes the centers, the transform and the feature names, for `load` and `coreset predict`."""
        self._get_predictor().save_model(Path(path).expanduser())

    @classmethod
    def load(cls, path: StrPath) -> Self:
        """Reads a file from `save`, or the model.cbor that `coreset run` and `coreset fetch` write."""
        model = _native.read_model(Path(path).expanduser())
        centers, report = model.centers, describe_model(model)
        estimator = cls(len(centers), **report["parameters"])
        estimator._store_model(centers, cast(Report, report))
        return estimator

    def __sklearn_is_fitted__(self) -> bool:
        return hasattr(self, "cluster_centers_")

    def __getstate__(self) -> dict[str, Any]:
        omitted_names = {*ROW_ATTRIBUTES, "_predictor"}
        return {name: value for name, value in super().__getstate__().items() if name not in omitted_names}

    def __setstate__(self, state: dict[str, Any]) -> None:
        # A pickle of release 0.1.0 lacks `init`, and holds a predictor that is not usable.
        super().__setstate__({"init": None} | {name: value for name, value in state.items() if name != "_predictor"})

    @property
    def _n_features_out(self) -> int:
        return len(self.cluster_centers_)

    def _clear_fit(self) -> None:
        for name in [name for name in vars(self) if name.endswith("_") or name == "_predictor"]:
            delattr(self, name)

    def _fit_source(self, X: RowSource | Dataset, sample_weight: ArrayLike | None, options: ReaderOptions) -> None:
        if isinstance(X, Dataset):
            check_no_sample_weight(sample_weight)
            if options:
                raise InvalidArgumentError(f"{sorted(options)} apply to ingest, not to a Dataset")
            job_id = self._run_cluster_job(X)
            if X.fetch_coreset:
                self._store_output(X.client.fetch_output(job_id))
            else:
                self._store_clusters(X.client.fetch_centers(job_id), X.client.fetch_report(job_id))
        elif self.warm_start_job_id is not None:
            raise InvalidArgumentError(f"warm_start_job_id={self.warm_start_job_id} needs a running cluster's Dataset")
        elif paths := list_paths(X):
            check_no_sample_weight(sample_weight)
            self._fit_files(paths, options)
        else:
            self._fit_rows(MemoryInput(X, options, sample_weight), options.get("allow_precision_loss"))

    def _get_thread_count(self) -> int:
        return check_integer("thread_count", self.thread_count or 0, 0, MAX_THREAD_COUNT)

    def _make_job_parameters(self) -> dict[str, Any]:
        """Returns the checked parameters under their names in the API."""
        if not isinstance(self.epsilon, numbers.Real) or not 0.01 <= self.epsilon <= 0.5:
            raise InvalidArgumentError(f"epsilon={self.epsilon!r}, expected 0.01 to 0.5")
        if self.metric not in get_args(Metric):
            raise InvalidArgumentError(f"metric={self.metric!r}, expected one of {get_args(Metric)}")
        is_seed = isinstance(self.random_state, numbers.Integral)
        seed = self.random_state if is_seed else check_random_state(self.random_state).randint(2**32)
        return {
            "k": check_integer("n_clusters", self.n_clusters, 1, 2**31 - 1),
            "epsilon": float(self.epsilon),
            "seed": check_integer("random_state", seed, 0, 2**64 - 1),
            "standardize": check_boolean("standardize", self.standardize),
            "metric": self.metric,
            "skip_zero_vectors": check_boolean("skip_zero_vectors", self.skip_zero_vectors),
        }

    def _make_initial_model(self) -> _native.Model | None:
        """Returns the checked centers and column names of `init`."""
        if self.init is None:
            return None
        if isinstance(self.init, str):
            raise InvalidArgumentError(f"init={self.init!r}, expected None or an array of centers")
        check_is_not_masked("init", self.init)
        model = _native.Model()
        model.centers = check_array(self.init, dtype=np.float64, order="C", input_name="init")
        model.feature_names = list_center_columns(self.init) or []
        return model

    def _run_cluster_job(self, dataset: Dataset) -> str:
        job_id = dataset.client.submit_job(
            dataset=dataset.name,
            excluded_sites=dataset.excluded_sites,
            first_partition=dataset.first_partition,
            last_partition=dataset.last_partition,
            allow_empty_sites=dataset.allow_empty_sites,
            site_timeout_seconds=dataset.site_timeout_seconds,
            warm_start_job_id=self.warm_start_job_id,
            initial_centers=None if self._make_initial_model() is None else self.init,
            **self._make_job_parameters(),
        )["job_id"]
        try:
            dataset.client.wait_for_job(job_id, show_progress=self.show_progress)
        except KeyboardInterrupt:
            # The caller never learns job_id, so nothing else would stop the job.
            with suppress(CoresetError):
                dataset.client.cancel_job(job_id)
            raise
        return job_id

    def _fit_files(self, paths: list[str | Path], reader_options: ReaderOptions) -> None:
        options = {"assign": check_boolean("compute_labels", self.compute_labels), "threads": self._get_thread_count()}
        flags = format_reader_flags(reader_options) + format_flags(self._make_job_parameters() | options)
        run = run_local_job(paths, flags, self.show_progress, initial_model=self._make_initial_model())
        self._store_output(run.output)
        if assignment := run.assignment:
            self.labels_, self.ids_ = assignment.labels, assignment.ids
            self.inertia_ = assignment.report["exact_cost"] or 0.0
            if reader_options.get("weight_column") is None:  # An assign job's sizes count rows.
                self.cluster_sizes_ = np.array(assignment.report["cluster_sizes"], dtype=np.float64)

    def _fit_rows(self, source: MemoryInput, allow_precision_loss: bool | None) -> None:
        parameters = self._make_job_parameters()
        allow_precision_loss = check_boolean("allow_precision_loss", allow_precision_loss)
        computes_labels = check_boolean("compute_labels", self.compute_labels)
        initial_model = self._make_initial_model()
        if initial_model is not None:
            _native.check_initial_feature_names(initial_model.feature_names, source.feature_names)
        chunk = source.read_all()
        rows, weights = chunk.rows, chunk.weights
        if weights is not None and not weights.all():
            if not weights.any():
                raise InvalidArgumentError("every sample_weight is zero, expected a positive weight")
            rows, weights = rows[weights > 0], weights[weights > 0]
        if rows.size <= MAX_IN_PROCESS_VALUE_COUNT or len(rows) <= MAX_IN_PROCESS_ROWS_PER_CENTER * parameters["k"]:
            output = self._solve_in_process(
                rows, weights, initial_model, source.feature_names, parameters, allow_precision_loss
            )
        else:
            flags = format_flags(
                parameters | {"allow_precision_loss": allow_precision_loss, "threads": self._get_thread_count()}
            )
            output = run_local_job(rows, flags, self.show_progress, weights=weights, initial_model=initial_model).output
        output.report["feature_names"] = source.feature_names
        output.report["vector_column"] = source.vector_column or None
        output.report["tensor_layout"] = source.tensor_layout or None
        if not allow_precision_loss:
            check_integer_rounding(chunk, output.report)
        self._store_output(output)
        if not computes_labels:
            return
        self.labels_, self.inertia_ = self._get_predictor().label_chunks(
            [chunk], self._get_thread_count(), needs_cost=True
        )
        # Skipped zero vectors have the label -1.
        sizes = np.bincount(self.labels_ + 1, chunk.weights, len(output.centers) + 1)
        self.cluster_sizes_ = sizes[1:].astype(np.float64)
        if chunk.row_indexes is not None:
            self.ids_ = chunk.row_indexes.astype(np.int64) if chunk.ids is None else chunk.ids

    def _solve_in_process(
        self,
        rows: NDArray[Any],
        weights: NDArray[np.float64] | None,
        initial_model: _native.Model | None,
        feature_names: list[str],
        parameters: dict[str, Any],
        allow_precision_loss: bool,
    ) -> JobOutput:
        options = _native.FitOptions()
        options.k, options.seed = parameters["k"], parameters["seed"]
        options.should_standardize = parameters["standardize"]
        options.is_cosine = parameters["metric"] == "cosine"
        options.skips_zero_vectors = parameters["skip_zero_vectors"]
        options.feature_names = feature_names
        if not allow_precision_loss:
            options.max_rounding_error = parameters["epsilon"] / 2  # As in a job.
        model, points, point_weights, cluster_sizes, cost, relocated_ids, warning = _native.fit_in_memory(
            rows, weights, None if initial_model is None else initial_model.centers, options, self._get_thread_count()
        )
        if warning:
            warnings.warn(warning, stacklevel=1)
        report = describe_model(model) | {
            "parameters": parameters,
            "point_count": len(points),
            "dimension": rows.shape[1],
            "center_count": len(cluster_sizes),
            "cluster_sizes": cluster_sizes,
            "estimated_cost": cost,
            "drift": None if initial_model is None else {"relocated_ids": relocated_ids},
            "segment_warning": warning,
        }
        return JobOutput(
            centers=model.centers, coreset_points=points, coreset_weights=point_weights, report=cast(Report, report)
        )

    def _store_output(self, output: JobOutput) -> None:
        self._store_clusters(output.centers, output.report)
        self.coreset_points_ = output.coreset_points
        self.coreset_weights_ = output.coreset_weights

    def _store_clusters(self, centers: NDArray[np.float64], report: Report) -> None:
        self._store_model(centers, report)
        self.cluster_sizes_ = np.array(report["cluster_sizes"], dtype=np.float64)
        self.inertia_ = report["estimated_cost"]

    def _store_model(self, centers: NDArray[np.float64], report: Report) -> None:
        self.report_ = report
        self.job_id_ = report["job_id"]
        self.cluster_centers_ = centers
        self.feature_mean_ = None if report["feature_mean"] is None else np.array(report["feature_mean"])
        self.feature_scale_ = None if report["feature_scale"] is None else np.array(report["feature_scale"])
        self.n_features_in_ = centers.shape[1]
        if feature_names := report.get("feature_names"):
            self.feature_names_in_ = np.array(feature_names, dtype=object)

    def _get_predictor(self) -> Predictor:
        """Follows the fitted attributes, which a caller may have replaced or changed in place."""
        if not self.__sklearn_is_fitted__():
            check_is_fitted(self)
        model = _native.Model()
        model.centers = np.ascontiguousarray(self.cluster_centers_, dtype=np.float64)
        model.transform.means = [] if self.feature_mean_ is None else np.asarray(self.feature_mean_).tolist()
        model.transform.scales = [] if self.feature_scale_ is None else np.asarray(self.feature_scale_).tolist()
        model.transform.is_cosine = self.report_["parameters"]["metric"] == "cosine"
        model.transform.skips_zero_vectors = self.report_["parameters"]["skip_zero_vectors"]
        model.feature_names = list(getattr(self, "feature_names_in_", []))
        model.vector_column = self.report_.get("vector_column") or ""
        model.tensor_layout = self.report_.get("tensor_layout") or ""
        model.job_id = self.job_id_ or ""
        if not hasattr(self, "_predictor") or not self._predictor.has_model(model):
            self._predictor = Predictor(model)
        return self._predictor

    def _label_rows(
        self, X: RowSource, options: ReaderOptions, sample_weight: ArrayLike | None, *, needs_cost: bool
    ) -> tuple[NDArray[np.int64], float]:
        predictor = self._get_predictor()
        if isinstance(X, Dataset):
            raise InvalidArgumentError("a Dataset's labels stay at its sites; call Client.assign_labels")
        if paths := list_paths(X):
            check_no_sample_weight(sample_weight)
            return predictor.label_files(paths, options, self._get_thread_count(), self.show_progress)
        chunks = predictor.read_chunks(X, options, sample_weight)
        return predictor.label_chunks(chunks, self._get_thread_count(), needs_cost=needs_cost)
