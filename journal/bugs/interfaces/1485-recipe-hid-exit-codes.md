# The nightly recipe hid its steps' exit codes

**Found by** an independent test of the clients. A failed export ended with 0, and a late site with 2 instead of 3.

**Cause.** The recipe lacked `set -eo pipefail`, which its test added.

**Fix.** The line is in the recipe, and no longer in the test.

**Test.** `test_recipe_runs_on_the_first_night_and_the_next` ends with a night that no site has.
