"""Fast repeated passes over fixed rows, for Lloyd iterations and the adversary's search."""

from dataclasses import dataclass

import numpy as np

from harness import native
from harness.arrays import FloatArray, IndexArray, map_parallel

# A task is a fixed list of blocks, so the sums do not depend on the thread count.
MAX_BLOCK_ROW_COUNT = 16_384
MAX_TASK_COUNT = 64


@dataclass(frozen=True)
class ClusterMoments:
    """Per center c, over the rows x nearest to it: the sums of w, of w (x - c), and of w |x - c|^2."""

    weights: FloatArray
    residual_sums: FloatArray
    costs: FloatArray

    @property
    def total_cost(self) -> float:
        return float(self.costs.sum())


class AnchorIndex:
    """Weighted float32 rows, grouped by nearest anchor. It refers to `points` and does not copy them.

    Results are exact up to float64 rounding. The anchors affect only the speed, which is best near them.
    """

    def __init__(self, points: FloatArray, weights: FloatArray | None, anchors: FloatArray) -> None:
        self._points = np.ascontiguousarray(points, np.float32)
        anchors = np.ascontiguousarray(anchors, np.float64)
        labels, costs = native.find_nearest(self._points, anchors)
        order = np.argsort(labels.astype(np.min_scalar_type(len(anchors))), kind="stable")
        unsorted_groups = np.split(order, np.flatnonzero(np.diff(labels[order])) + 1)
        groups = map_parallel(lambda group: group[np.argsort(costs[group], kind="stable")], unsorted_groups)

        def build_block(indexes: IndexArray) -> native.Block:
            row_weights = np.ones(len(indexes)) if weights is None else weights[indexes].astype(np.float64)
            return native.Block(anchors[labels[indexes[0]]], indexes, np.sqrt(costs[indexes]), row_weights)

        blocks = [
            build_block(indexes)
            for group in groups
            for indexes in np.array_split(group, 1 + len(group) // MAX_BLOCK_ROW_COUNT)
        ]
        task_count = min(MAX_TASK_COUNT, 1 + len(points) // MAX_BLOCK_ROW_COUNT)
        self._tasks = [blocks[start::task_count] for start in range(task_count)]

    def compute_moments(self, centers: FloatArray) -> ClusterMoments:
        centers = np.ascontiguousarray(centers, np.float64)
        results = map_parallel(lambda blocks: native.compute_moments(self._points, blocks, centers), self._tasks)
        totals = next(results)
        for moments in results:
            for total, addend in zip(totals, moments, strict=True):
                total += addend
        return ClusterMoments(*totals)
