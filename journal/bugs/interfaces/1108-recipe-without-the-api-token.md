# The nightly recipe dropped no day on a host without the API token

**Found by** an independent test of the clients. The step exited with 0.

**Cause.** To skip a day that the site never had, the recipe listed the partitions first, which needs the token. That was a regression.

**Fix.** It runs `drop-partition`, and accepts exit code 7.

**Test.** `test_recipe_runs_on_the_first_night_and_the_next` runs that step without the token.
