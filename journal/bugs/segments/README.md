# Bugs: segment IDs

| Entry | Subject |
|---|---|
| [0765](0765-changed-row-share-and-new-scales.md) | `changed_row_share` ignored new means and scales |
| [0770](0770-changed-row-share-of-stored-jobs.md) | A stored job of release 0.1.0 reported that no row had changed |
| [1102](1102-changed-share-from-noise.md) | `changed_row_share` measured quantization noise |
| [1103](1103-changed-share-and-heavy-rows.md) | `changed_row_share` skipped heavy rows |
| [1104](1104-comparison-with-more-centers.md) | `assign --compare-with` was refused if the earlier job had more centers |
| [1116](1116-changed-constant-beside-a-wide-column.md) | A warm start lost its IDs if a constant changed beside a wide column |
| [1123](1123-warm-start-after-a-constant-changed.md) | A warm start lost its IDs after a constant column changed |
| [1124](1124-offsets-applied-to-earlier-centers.md) | `assign` shifted the centers of an earlier release |
| [1280](1280-outliers-taken-for-a-changed-constant.md) | A warm start took new outliers for a changed constant |
| [1282](1282-open-changed-share-of-tied-rows.md) | Open: `changed_row_share` is too low if many rows are tied between earlier centers |
| [1324](1324-warm-start-after-an-added-site.md) | Adding a site sent the warm start back to a job from before the addition |
| [1334](1334-standardized-late-rows.md) | With standardization, late rows took their segments' IDs |
| [1335](1335-new-segment-beside-an-advancing-time.md) | Beside an advancing time, a new segment took an unchanged one's ID |
| [1336](1336-ids-of-a-fit-from-init.md) | A fit in memory from `init` gave unchanged segments' IDs to new ones |
| [1337](1337-late-rows-of-a-minority.md) | Late rows took an ID if the time advanced for under half of the rows |
| [1338](1338-new-segments-with-most-rows.md) | New segments with most rows took unchanged segments' IDs |
| [1339](1339-pooled-late-rows.md) | A center that pooled many segments' late rows took one segment's ID |
| [1420](1420-changed-constant-with-outliers.md) | A missing value in a changed constant column permuted a warm start's IDs |
| [1421](1421-constant-with-a-second-value.md) | A warm start permuted its IDs if just over half of the rows had a new constant |
| [1422](1422-changed-share-beside-a-changed-constant.md) | `changed_row_share` was 0.92 although no label changed |
| [1424](1424-fit-in-memory-after-a-changed-constant.md) | A fit in memory lost the order of `init` if a constant column changed |
| [1460](1460-new-segment-in-a-constant-column.md) | A new segment in a formerly zero column took the ID of an unchanged segment |
| [1461](1461-outliers-in-the-previous-constant.md) | A warm start permuted its IDs if the earlier job's constant had outliers |
| [1463](1463-standardized-column-becomes-constant.md) | `relocated_ids` listed unchanged segments if a standardized column became constant |
| [1464](1464-late-rows-after-one-center.md) | Open: after a job with one center, late rows take its ID |
| [1487](1487-standardized-directions-as-initial-centers.md) | Saved centers of a standardized cosine job lost their IDs |
| [1488](1488-standardized-directions-in-a-profile.md) | Open: a standardized cosine job's profile has centers outside their segments |
| [1489](1489-open-changed-constant-under-cosine.md) | Open: a cosine warm start permutes its IDs if a constant column changes much |
| [1491](1491-matching-stopped-after-32-rounds.md) | A warm start gave most IDs by index if a wide column became 0 |
| [1492](1492-changed-share-without-scales.md) | A standardized job from initial centers reported a wrong changed share |
| [1495](1495-open-price-tier-takes-another-value.md) | Open: segments swap IDs if they move to other segments' earlier values |
| [1560](1560-comparison-of-id-matchings.md) | Comparing ID matchings on planted segments |
| [2471](2471-ids-after-changing-exclusions.md) | Segment IDs referred to an old night when the excluded sites changed |
| [2561](2561-nested-cosine-cost-was-too-high.md) | A nested cosine job's cost was 20% too high |
| [2765](2765-profile-names-and-case.md) | A feature `Spread` collided with a profile's `spread` |
| [2882](2882-ids-beside-changed-columns.md) | Segment IDs beside a changed column or scale |
| [2884](2884-erased-center-took-an-id.md) | The placeholder of an erased center took a segment's rows |
| [2885](2885-open-nested-cost-of-a-warm-job.md) | `recluster --nested` underestimated the cost after a slow drift |
| [3220](3220-shared-day-counted-as-late-rows.md) | The shared day of a window counted as late rows |
