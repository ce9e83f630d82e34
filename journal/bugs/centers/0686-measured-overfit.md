# A warm job stayed 1.5% above a cold one in few dimensions

**Found by** an independent test of accuracy. It is a regression of [0681](0681-cold-comparison.md).

**Symptom.** Two Gaussians with d = 4 and k = 200, whose shares change from 50:50 to 38:62: warm jobs cost 1.015, 1.012 and 1.010 times a cold one.

**Cause.** No single relocation between the groups gains, so only the cold solution could help. It had to gain 0.4% plus the least of three bounds on its
overfit. At d ≤ 4 the least reaches 2.3%, whereas the overfit is mostly 0.6 to 1.3%.

**Fix.** If the cold solution seems 0.7% better and the bounds reject it, the job measures the overfit: a copy of the warm solution converges on the same
reservoirs. The three jobs now take the cold solution, and cost at most 1.003. With unchanged shares, ten of ten jobs with d = 2 to 32 keep their start.
A lower bound was tried first: it either missed a gain of 1.2% at d = 4, or gave up the labels of unchanged data at d = 8 and 16.

**Test.** `CenterChoiceTest.ColdSolutionWinsInFewDimensionsOnlyIfGroupSharesChange`.

**Cost.** A warm job whose reservoirs are mostly new rows may run a third refinement, of about 20 rounds, within the same byte budget. The measurement has an
error of about 0.3% at d ≤ 4, so such a job sometimes takes a cold solution that is no better: in a simulation with all rows replaced, 3 of 16 were above 0.7%, one of
them with a real gain.
