# An inherited plan kept its first night's explained share

**Found by** an independent test of the plans. Over five nights, a categorical field replaced noise of equal variance. An attack then found centers with an error of 0.11 at ε = 0.1.

**Cause.** Only the `anchors` step measured the explained share, and a job with an inherited plan skips it.

**Fix.** Relays measure it for every inherited reservoir, and both estimates use that value. The same attack now reaches 0.077.

**Test.** `test_explained_share_follows_the_rows_under_an_inherited_plan`.

**Cost.** One search of at most 4,096 residuals among 4·k at each relay, before the solve can start.
