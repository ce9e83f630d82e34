"""The `catalog` workload: concurrent commands at the holders of a site, and the oracle of the catalog's invariants."""
