# The solver's sample ranked tight groups by noisy weights

**Found by** an independent test of accuracy with random jobs.

**Symptom.** A million rows had a sentinel value in each of eight columns, in 204 to 251 rows each. With k = 5, the job cost 1.038 times scikit-learn,
although the coreset had every group's exact weight.

**Cause.** The rows of a tight group with its own anchor have no sensitivity, so they are ordinary rows, of which the solver's sample takes a
fraction. Their sampled weights varied more than the true ones differ, and the solver gave centers to the wrong groups. Refinement cannot relocate.

**Fix.** `assemble_sample` rescales each anchor's rows to their weight in the whole coreset, by at most 4, and the anchor stands in for the rest.
Before, it did only the latter, and only for an anchor without any row. The job now costs 1.0000.

**Test.** `test_centers_go_to_the_heaviest_of_several_rare_sentinel_groups`; its four seeds cost 1.014 to 1.084 times the optimum before.

**Cost.** None.
