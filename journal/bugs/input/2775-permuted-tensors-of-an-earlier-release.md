# A model or dataset of f3085ca was combined with tensors in another order

**Found by.** a code review

**Symptom.** That release read permuted tensors in their stored order. Later ones read the logical order, so its model gave wrong labels on its own input, and a new day was added to rows of the other order.

**Cause.** A model recorded no tensor layout, and a dataset without one accepted any.

**Fix.** Models and reports record the layout, and `predict` compares it. Permuted tensors are refused if the model, or the site's other rows, have a vector column but no layout. Converting was not possible: such a model has the same bytes as one that was fitted on plain lists in logical order.

**Test.** `test_column_types.py`.

**Cost.** A model of bbe29959 needs a new `fetch` or fit for permuted tensors. Sites are not compared with each other.
