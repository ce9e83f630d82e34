"""The `fleet` workload: nights of `--all-sites` commands and series on datasets with copies. See docs/testing.md."""
