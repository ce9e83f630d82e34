# Bugs: accuracy and the coreset

| Entry | Subject |
|---|---|
| [0710](0710-sampling-rate-beside-outliers.md) | The coreset broke ε beside outliers |
| [0711](0711-calibration-before-rounding.md) | Rounding to float32 undid calibration |
| [0712](0712-unbounded-stored-tables.md) | Stored values indexed tables without a bound |
| [0713](0713-anchors-worse-than-their-cells.md) | Jobs on rare flags were refused with "cannot hold epsilon" |
| [0714](0714-warm-anchors.md) | Warm starts ran out of reservoir rows |
| [0715](0715-rows-in-the-null-space.md) | Rows in the projection's null space gave a wrong coreset |
| [0716](0716-cosine-beside-a-common-offset.md) | Cosine jobs beside a large common offset are refused |
| [0717](0717-one-job-that-did-not-end.md) | One job on near-duplicate rows did not end |
| [0718](0718-calibrated-weights-of-a-whole-sample.md) | Reading a whole stored coreset lost its calibrated weights |
| [0930](0930-underfilled-reservoir.md) | Jobs with extreme weights were refused with "cannot hold epsilon" |
| [1120](1120-saturated-rows-took-their-cells-rate.md) | Rows of dominant weight left their cell undersampled |
| [1190](1190-missed-weight-went-to-costly-rows.md) | Weight that the sample missed went to the costly rows |
| [1191](1191-weights-of-mean-one.md) | Weights of mean 1 counted as no weights |
| [1192](1192-open-three-levels-of-weight.md) | Three levels of weight in one cell were refused at some seeds |
| [1301](1301-open-rows-chosen-by-their-hash.md) | Open: rows that are chosen by their hash avoid the sample |
| [2221](2221-group-between-two-boundaries.md) | A group between two boundaries |
| [2400](2400-shrunken-groups-under-an-inherited-plan.md) | An inherited plan dropped the last rows of a distant group |
| [2401](2401-plan-made-beside-outliers.md) | A plan that was made beside outliers broke ε, or got its series refused |
| [2402](2402-stale-explained-share.md) | An inherited plan kept its first night's explained share |
| [2403](2403-distant-row-shared-a-cell-factor.md) | A distant row shared the weight factor of heavy rows |
| [2411](2411-depleted-cell-rescaled-a-distant-group.md) | A depleted cell's factor doubled the weight of a new distant group |
| [2413](2413-anchor-factor-inflated-a-new-group.md) | An anchor's factor quadrupled a new distant group |
| [2414](2414-region-with-small-share-moved-a-segment.md) | A region with a small share of a segment moved that segment |
| [3262](3262-outliers-received-a-clusters-weight.md) | A few outliers received a whole cluster's weight |
