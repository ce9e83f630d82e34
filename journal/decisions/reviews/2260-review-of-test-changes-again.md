# Review of changes to existing tests, a second time

This continues [0115](0115-review-of-test-changes.md).

| Change | As strict as before? |
|---|---|
| `test_damaged_linked_parts_are_sent_again` damages only parts that stay | No. Damage to a part that left changes the calibration's path, and so the weights. A test now damages both kinds and compares bit for bit. A rerun of a job from before the damage fails on its digest |
| `kConvergingDistortionFactor` is 0.2, not 0.25 | The test is unchanged. Of 24 seeds of `WarmStartTest.NewSegment…`, none fails at 0.2 and two at 0.25: one takes the cold solution, and one gives the segment no center. So few seeds do not show that the factor is the cause |
| The encodings rule divides a renewed job's sample by 2.25 | No: float32 rows would pass if the job renewed before it fetched a row, as all 13 renewals of one history did. Those reasons now get no allowance |
| A notification may take 4,096 bytes per site | No: it counted the relay's connection once per site. The limit is again 2,048 bytes per connection. Three sites took at most 7,334 of 8,192 |
| A coordinator's fault removes the upper limit on a job's unreported bytes | No, and not restored: the log's counters restart. Only the simulation checks that case |
| The reference's `_advance_name` | Yes. It takes only partition names from the report, and still compares results bit for bit |
| The purge oracles exempt the rows that a purge kept | Yes. Only that pair of name and rows, until the name's next purge. Purged rows are refused under any name |
| `BudgetTest`: the total at ε = 0.1 rises from 3.15 to 3.5 GB | No. It follows the slices' cell totals. The other three caps did not change with it |
| The control of `OutlierSearchTest` has 16 topics, not 80 | No: it dropped a check for false alarms. Both counts now run |
| Fleet: a late drop in a deleted dataset may exit with 2 | It accepted any message, and now only that refusal's |
| Fleet: exit codes 2 and 7 while a site's directory is emptied | No: the documented behavior is a retry or exit code 5. The rule now accepts only the two known messages |
| Fleet: a retry may stage purged rows | No. It exempted 21 of 97 searches for an erased batch in one history, none of which found it. The final audit has no exemption |

## `SeedRangeTest`

Two runs of its 300 seeds gave identical traces. But only one and two seeds of its halves reached a refinement during a download, one of them with
another job's download, so any change of a message could fail it. The next rarest event has seven. `PartTransferTest` forces that overlap, and now also restarts the
coordinator in it. The seeds and their invariants are unchanged.

## An expected failure that passed

scikit-learn's check of sample weights compares centers in their order, which was equal on 3 of 30 inputs. Its mark accepted either outcome, so the check is omitted. All marks are now strict.

## Open: the comparison with a cold solution in two dimensions

`CenterChoiceTest.ColdSolutionWins…` passes with a gain of 0.73% against a threshold of 0.7%, at a standard error of 0.5%. On seeds 10 to 17:

| Rows | Wrong choices |
|---|---|
| Changed shares | Two keep the warm centers, which cost 1.0125 and 1.0064 times a cold job's on fresh rows |
| Unchanged shares | Two take the cold solution, and so change the labels |

No threshold separates the cases: the two misses measured gains of 0.14% and 0.23%, and five of eight unchanged inputs measured over 0.16%.
The comparison needs more validation rows, which was not built.
`CenterChoiceTest.WarmJobMatchesAColdJobInFewDimensionsIfValidationRowsUnderstateTheGain` expects the failure.
