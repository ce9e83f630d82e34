# A fleet drop recorded nothing at a late site

**Found by** independent tests of the core and a review. A drop with `--all-sites` found nothing at a late site. An ingest that had started earlier then brought the day back, and a repetition of the drop with the same key deleted a confirmed backfill.

**Cause.** Fleet drops had their own planner, which skipped such a site, so neither the names nor the key were recorded there.

**Fix.** The drop is an ordinary command at every selected site. It gives a site no first version, so jobs still wait for it. `--before` is part of the command: it touches every name before the bound, and the bound is its fingerprint.
Repeating `--before` with the same bound after a backfill therefore needs a new `--key`, also if the backfill has another name. Each site adds one entry.

**Tests.** `test_drop_holds_at_a_late_site_against_an_earlier_ingest_and_its_own_repetition`, `CatalogModelTest`.
