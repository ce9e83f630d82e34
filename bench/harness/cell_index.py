"""Fast repeated passes over fixed rows, for Lloyd iterations and the adversary's search."""

from dataclasses import dataclass

import numpy as np
from scipy.sparse import csc_array

from harness.arrays import FloatArray, IndexArray, compute_squared_norms, map_parallel, split_rows
from harness.oracle import assign_rows

# With fewer multiplications per block, threads spend more time contending for the interpreter lock than they save.
MIN_PARALLEL_BLOCK_OPERATIONS = 10_000_000


@dataclass(frozen=True)
class ClusterMoments:
    """Per center c, over the rows x nearest to it: the sums of w, of w (x - c), and of w |x - c|^2."""

    weights: FloatArray
    residual_sums: FloatArray
    costs: FloatArray

    @property
    def total_cost(self) -> float:
        return float(self.costs.sum())


@dataclass(frozen=True)
class _Block:
    """Rows of one cell: row = anchor + radius * residual, with |residual| <= 1. `residuals` has a last column of 1."""

    anchor: FloatArray
    radius: float
    residuals: FloatArray
    weights: FloatArray
    weighted_costs: FloatArray

    def compute_moments(self, centers: FloatArray) -> tuple[IndexArray, ClusterMoments]:
        """Returns the centers that own rows of this block, and their moments."""
        offsets = centers - self.anchor
        norms = compute_squared_norms(offsets)
        nearest = norms.argmin()
        # By the triangle inequality, no other center is the nearest of any row.
        candidates = np.flatnonzero(np.sqrt(norms) <= np.sqrt(norms[nearest]) + 2 * self.radius)
        offsets, norms, row_count = offsets[candidates], norms[candidates], len(self.weights)
        if len(candidates) == 1 or self.radius == 0:
            labels = np.zeros(row_count, np.int64)
        else:
            factors = np.empty((len(candidates), self.residuals.shape[1]), np.float32)
            factors[:, :-1], factors[:, -1] = offsets * (-2 / self.radius), (norms - norms.min()) / self.radius**2
            chunk_size = max(256, 2**19 // len(candidates))  # Keeps the scores in the cache.
            chunks = (self.residuals[start : start + chunk_size] for start in range(0, row_count, chunk_size))
            labels = np.concatenate([(chunk @ factors.T).argmin(axis=1) for chunk in chunks])
        membership = csc_array(
            (self.weights.astype(np.float32), labels, np.arange(row_count + 1)), (len(candidates), row_count)
        )
        weights = np.asarray(np.bincount(labels, self.weights, len(candidates)), np.float64)
        owners = np.flatnonzero(weights)
        weights, offsets = weights[owners], offsets[owners]
        sums = (membership @ self.residuals)[owners, :-1].astype(np.float64) * self.radius
        costs = np.bincount(labels, self.weighted_costs)[owners] + weights * norms[owners]
        costs -= 2 * np.einsum("ij,ij->i", sums, offsets)
        return candidates[owners], ClusterMoments(weights, sums - weights[:, None] * offsets, np.maximum(costs, 0))


class CellIndex:
    """Weighted rows, grouped by nearest anchor and stored as float32 differences from it.

    The error of a cost is about 1e-6 of the larger of that cost and the anchors' cost, wherever the clusters lie.
    """

    def __init__(self, points: FloatArray, weights: FloatArray | None, anchors: FloatArray) -> None:
        anchors = np.asarray(anchors, np.float64)
        labels, costs = assign_rows(points, anchors)
        order = np.argsort(labels.astype(np.min_scalar_type(len(anchors))), kind="stable")
        unsorted_cells = np.split(order, np.flatnonzero(np.diff(labels[order])) + 1)
        # A cell's outliers go into its last block, so the other blocks have small radii and few candidate centers.
        cells = list(map_parallel(lambda cell: cell[np.argsort(costs[cell])], unsorted_cells))

        def build_block(row_indexes: IndexArray) -> _Block:
            anchor, radius = anchors[labels[row_indexes[0]]], float(np.sqrt(costs[row_indexes[-1]]))
            residuals = np.ones((len(row_indexes), len(anchor) + 1), np.float32)
            residuals[:, :-1] = (points[row_indexes] - anchor) / (radius or 1)
            row_weights = np.ones(len(row_indexes)) if weights is None else weights[row_indexes]
            return _Block(anchor, radius, residuals, row_weights, row_weights * costs[row_indexes])

        self._row_count = len(points)
        row_width = max(points.shape[1], min(len(anchors), 256), 16)
        self._blocks = list(
            map_parallel(build_block, [cell[block] for cell in cells for block in split_rows(len(cell), row_width)])
        )

    def compute_moments(self, centers: FloatArray) -> ClusterMoments:
        total = ClusterMoments(np.zeros(len(centers)), np.zeros(centers.shape), np.zeros(len(centers)))
        is_parallel = self._row_count / len(self._blocks) * centers.size >= MIN_PARALLEL_BLOCK_OPERATIONS
        tasks = [[block] for block in self._blocks] if is_parallel else [self._blocks]
        for results in map_parallel(lambda blocks: [block.compute_moments(centers) for block in blocks], tasks):
            for owners, moments in results:
                total.weights[owners] += moments.weights
                total.residual_sums[owners] += moments.residual_sums
                total.costs[owners] += moments.costs
        return total
