"""The scikit-learn estimator."""

import numbers
from contextlib import suppress
from typing import Any, Self, Unpack

import numpy as np
from numpy.typing import ArrayLike, NDArray
from sklearn.base import BaseEstimator, ClassNamePrefixFeaturesOutMixin, ClusterMixin, TransformerMixin
from sklearn.utils import check_random_state
from sklearn.utils.validation import check_is_fitted, validate_data

from coreset.client import Dataset
from coreset.documents import JobOutput, Metric, ReaderOptions
from coreset.errors import CoresetError, InvalidArgumentError
from coreset.input_files import RowSource, list_paths
from coreset.local_run import run_local_job
from coreset.prediction import Predictor
from coreset.program import check_boolean, format_flags, format_reader_flags


class CoresetKMeans(ClassNamePrefixFeaturesOutMixin, TransformerMixin, ClusterMixin, BaseEstimator):  # type: ignore[misc]
    """k-means through a weighted coreset, on local data or on a running cluster.

    Parameters
    ----------
    n_clusters : The number of centers. There are fewer only if the data has fewer distinct rows.
    epsilon : The bound on the coreset's relative cost error, from 0.01 to 0.5.
    random_state : The same integer and data give the identical result.
    standardize : Cluster (x - feature_mean_) / feature_scale_. Centers, coreset and costs are in those units.
    metric : "euclidean", or "cosine" to cluster directions.
    skip_zero_vectors : With the cosine metric, give zero vectors the label -1 instead of refusing them.
    warm_start_job_id : An earlier job of the same running cluster, whose segment IDs the result keeps.
    compute_labels : Label every row of local data, which also makes inertia_ and cluster_sizes_ exact.
    thread_count : Compute threads per local process, and of predict; by default one per core.
    show_progress : By default, a progress bar appears on a terminal and in a notebook.

    Attributes
    ----------
    cluster_centers_, cluster_sizes_, inertia_ : The centers, their row counts, and the cost on all rows.
    labels_, ids_ : Each row's label, and for files its ID. Absent for a Dataset, whose labels stay at the sites.
    coreset_points_, coreset_weights_ : The coreset, for any solver that takes weights.
    feature_mean_, feature_scale_ : None unless standardize is set.
    job_id_, report_ : The job and its report.
    """

    cluster_centers_: NDArray[np.float64]
    cluster_sizes_: NDArray[np.float64]
    inertia_: float
    labels_: NDArray[np.int64]
    ids_: NDArray[Any]

    def __init__(
        self,
        n_clusters: int = 8,
        *,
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
        self.epsilon = epsilon
        self.random_state = random_state
        self.standardize = standardize
        self.metric = metric
        self.skip_zero_vectors = skip_zero_vectors
        self.warm_start_job_id = warm_start_job_id
        self.compute_labels = compute_labels
        self.thread_count = thread_count
        self.show_progress = show_progress

    def fit(self, X: RowSource | Dataset, y: object = None, **reader_options: Unpack[ReaderOptions]) -> Self:
        """Clusters an array, a data frame, files, a directory of the layout <region>/<site>/<files>, or a Dataset."""
        for name in [name for name in vars(self) if name.endswith("_") and not name.startswith("_")]:
            delattr(self, name)
        if not isinstance(X, Dataset):
            self._fit_locally(X, reader_options)
        elif reader_options:
            raise InvalidArgumentError(f"{sorted(reader_options)} apply to ingest, not to a Dataset")
        else:
            self._store_output(self._run_cluster_job(X))
        return self

    def fit_predict(self, X: RowSource, y: object = None, **reader_options: Unpack[ReaderOptions]) -> NDArray[np.int64]:
        if isinstance(X, Dataset):
            raise InvalidArgumentError("a Dataset's labels stay at its sites; call fit, then Client.assign_labels")
        if not self.compute_labels:
            raise InvalidArgumentError("fit_predict has compute_labels=False, expected True")
        return self.fit(X, **reader_options).labels_

    def predict(self, X: ArrayLike) -> NDArray[np.int64]:
        """Returns the index of each row's nearest center. It needs neither a cluster nor the `coreset` program."""
        rows = self._validate_new_rows(X)
        return self._predictor.compute_labels(rows)

    def score(self, X: ArrayLike, y: object = None) -> float:
        """Returns the negative cost of the centers on `X`."""
        rows = self._validate_new_rows(X)
        return -float(np.nansum(self._predictor.compute_costs(rows)))

    def transform(self, X: ArrayLike) -> NDArray[np.float64]:
        """Returns each row's distance to each center, which is NaN for a skipped zero vector."""
        rows = self._validate_new_rows(X)
        return self._predictor.compute_distances(rows)

    def __sklearn_is_fitted__(self) -> bool:
        return hasattr(self, "cluster_centers_")

    def _draw_seed(self) -> int:
        if isinstance(self.random_state, numbers.Integral):
            return int(self.random_state)
        return int(check_random_state(self.random_state).randint(2**32))

    def _run_cluster_job(self, dataset: Dataset) -> JobOutput:
        job_id = dataset.client.submit_job(
            self.n_clusters,
            dataset=dataset.name,
            excluded_sites=dataset.excluded_sites,
            site_timeout_seconds=dataset.site_timeout_seconds,
            epsilon=self.epsilon,
            seed=self._draw_seed(),
            standardize=self.standardize,
            metric=self.metric,
            skip_zero_vectors=self.skip_zero_vectors,
            warm_start_job_id=self.warm_start_job_id,
        )["job_id"]
        try:
            dataset.client.wait_for_job(job_id, show_progress=self.show_progress)
        except KeyboardInterrupt:
            # The caller never learns job_id, so nothing else would stop the job.
            with suppress(CoresetError):
                dataset.client.cancel_job(job_id)
            raise
        return dataset.client.fetch_output(job_id)

    def _fit_locally(self, X: RowSource, reader_options: ReaderOptions) -> None:
        if self.warm_start_job_id is not None:
            raise InvalidArgumentError(f"warm_start_job_id={self.warm_start_job_id} needs a running cluster's Dataset")
        flags = format_reader_flags(reader_options) + format_flags(
            {
                "k": str(self.n_clusters),
                "epsilon": self.epsilon,
                "seed": self._draw_seed(),
                "standardize": check_boolean("standardize", self.standardize),
                "metric": self.metric,
                "skip_zero_vectors": check_boolean("skip_zero_vectors", self.skip_zero_vectors),
                "assign": check_boolean("compute_labels", self.compute_labels),
                "threads": self.thread_count,
            }
        )
        paths = list_paths(X)
        if paths is None and (file_options := reader_options.keys() - {"allow_precision_loss"}):
            raise InvalidArgumentError(f"{sorted(file_options)} apply to files; select rows and columns before fit")
        run = run_local_job(paths or self._validate_rows(X, reset=True), flags, self.show_progress)
        self._store_output(run.output)
        if run.feature_names:
            self.feature_names_in_ = np.array(run.feature_names, dtype=object)
        if assignment := run.assignment:
            self.labels_ = assignment.labels
            self.inertia_ = assignment.report["exact_cost"] or 0.0
            self.cluster_sizes_ = np.array(assignment.report["cluster_sizes"], dtype=np.float64)
            if paths:
                self.ids_ = assignment.ids

    def _store_output(self, output: JobOutput) -> None:
        report = self.report_ = output.report
        self.job_id_ = report["job_id"]
        self.cluster_centers_ = output.centers
        self.cluster_sizes_ = np.array(report["cluster_sizes"], dtype=np.float64)
        self.inertia_ = report["estimated_cost"]
        self.coreset_points_ = output.coreset_points
        self.coreset_weights_ = output.coreset_weights
        self.feature_mean_ = None if report["feature_mean"] is None else np.array(report["feature_mean"])
        self.feature_scale_ = None if report["feature_scale"] is None else np.array(report["feature_scale"])
        self._n_features_out, self.n_features_in_ = output.centers.shape
        self._predictor = Predictor(output.centers, report, self.thread_count)

    def _validate_rows(self, X: Any, *, reset: bool) -> NDArray[Any]:
        if np.ma.is_masked(X):
            raise InvalidArgumentError(f"X has masked_count={np.sum(X.mask)}, expected 0")
        # The predictor checks that new rows are finite, on all its threads.
        rows: NDArray[Any] = validate_data(
            self, X, dtype=[np.float64, np.float32], reset=reset, ensure_all_finite=reset
        )
        return rows

    def _validate_new_rows(self, X: ArrayLike) -> NDArray[Any]:
        check_is_fitted(self)
        if list_paths(X) is not None:
            raise InvalidArgumentError("X names files, which only fit and fit_predict read; pass an array or a frame")
        return self._validate_rows(X, reset=False)
