# `predict` ignored changed centers

**Found by.** an independent test of the clients

**Symptom.** After `cluster_centers_` was reordered, `predict`, `transform`, `score` and `save` used the earlier order.

**Cause.** The search index was cached at its first use. The means and scales came from the report instead of the attributes.

**Fix.** Each call compares the cached model with the attributes, which also notices changes in place.

**Test.** `tests/interfaces/test_estimator_input.py`: `test_methods_follow_changed_attributes`.

**Cost.** One copy and one comparison of the centers per call.
