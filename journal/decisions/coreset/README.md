# Decisions: accuracy and the coreset

| Entry | Subject | Replaced by |
|---|---|---|
| [0004](0004-balanced-selection.md) | Balanced selection does not pay | [0200](0200-error-budget.md) |
| [0005](0005-cell-precision.md) | Rows and bits per cell | [0200](0200-error-budget.md) |
| [0008](0008-many-rows-per-center.md) | ε at many rows per center | [0200](0200-error-budget.md) |
| [0090](0090-structure-inside-clusters.md) | Data that misleads per-cell sample sizes and quantizers | [0200](0200-error-budget.md) |
| [0101](0101-first-attack-at-large-k.md) | The first attack at k = 5,000 | [0200](0200-error-budget.md) |
| [0104](0104-held-out-data.md) | Data and center sets that nothing was tuned on | [0200](0200-error-budget.md), in part |
| [0125](0125-first-order-quantization-errors.md) | Errors in the first order of the quantizer's noise | [0200](0200-error-budget.md) |
| [0145](0145-constructed-center-sets.md) | Center sets constructed from each step of the pipeline | [0200](0200-error-budget.md) |
| [0200](0200-error-budget.md) | One error budget instead of detectors | [0310](0310-independent-accuracy-search.md), in part |
| [0201](0201-row-cache.md) | The row cache | |
| [0310](0310-independent-accuracy-search.md) | An independent search against the error budget | |
| [1720](1720-slices-and-inherited-plans.md) | Slices, pilot anchors and inherited plans | |
| [1721](1721-first-night-transfer.md) | The first night's transfer | |
| [1760](1760-parts-per-slice.md) | Parts per slice, shared between jobs | |
| [1941](1941-anchors-follow-the-rows.md) | Anchors follow a region's rows | |
| [1961](1961-inherited-calibration.md) | Calibration that follows the change | |
| [2021](2021-totals-per-cell-and-anchor.md) | Totals per cell and anchor | |
| [2180](2180-first-night-idle-links.md) | What keeps a first night's links idle | |
| [2410](2410-validity-of-an-inherited-plan.md) | One rule decides whether an inherited plan is kept |
| [3140](3140-provisional-coreset.md) | Rows on the link before the reservoir is complete | |
