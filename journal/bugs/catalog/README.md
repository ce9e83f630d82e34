# Bugs: catalog, partitions and copies

| Entry | Subject |
|---|---|
| [0600](0600-order-of-commands.md) | The order of commands across a site's holders |
| [0601](0601-append-replaced-an-append.md) | An append at a second holder replaced another |
| [0602](0602-keyed-retry-dropped-a-partition.md) | A repeated `--replace --key` dropped another holder's partition |
| [0603](0603-stale-duplicate.md) | An ingest was ignored as the duplicate of a stale partition |
| [0604](0604-late-retry-without-a-key.md) | A late retry without a key undid a replacement |
| [0605](0605-restore-with-a-replica.md) | A restore of the job store deleted a replicated site's newer partitions |
| [0606](0606-restored-purge.md) | A restored purge erased rows that were ingested again |
| [0607](0607-second-restore-of-a-site.md) | A site's second restore refused a rerun |
| [0608](0608-interrupted-command-recorded-late.md) | A killed command took effect over a later one |
| [0609](0609-interrupted-ingest-blocked-others.md) | An interrupted ingest after an accepted loss blocked all others |
| [0610](0610-acceptance-and-other-holders.md) | `site-accept` misjudged a site's other holders |
| [0611](0611-acceptance-with-an-unmounted-volume.md) | `site-accept` dropped a partition whose registered file was only away |
| [0612](0612-retirement-purge.md) | `site-retire --purge` left rows |
| [0613](0613-purge-after-a-move.md) | A purge never reached a replica after its site had moved |
| [0614](0614-purge-of-a-lost-partition.md) | A purge did not know a lost partition |
| [0615](0615-older-store-collected-pins.md) | An ingest against an older job store deleted pinned rows |
| [0616](0616-late-commit-of-a-first-record.md) | A site's first ingest failed after a stalled commit |
| [0618](0618-damaged-catalog-entry.md) | One damaged catalog entry stopped its whole dataset |
| [0619](0619-retries-that-equal-new-commands.md) | Open: two retries that equal a new command |
| [0620](0620-drop-of-format-2-replayed-too-late.md) | A restore replayed an old drop after a later ingest |
| [0621](0621-converted-catalog-without-orders.md) | After an upgrade, any older contents replaced a partition |
| [0622](0622-purge-on-no-disk.md) | A restore undid a purge that had changed no partition |
| [0623](0623-key-known-to-one-holder.md) | A late copy with the original key brought back purged rows |
| [0624](0624-keyed-append-after-a-copy.md) | A keyed append doubled the rows that the holder had copied without the key |
| [0625](0625-replica-refused-after-a-schema-change.md) | A replica kept purged rows after the columns had changed |
| [0626](0626-purge-of-a-dropped-append.md) | A purge did not know a dropped append |
| [0627](0627-job-waits-for-an-accepted-loss.md) | Jobs waited for a partition whose loss was accepted |
| [0628](0628-purge-misses-an-interrupted-ingest.md) | A purge left the rows of an ingest that was killed at another holder |
| [0629](0629-unknown-replica-restores-column-names.md) | A replica brought back corrected column names after an upgrade or a restore |
| [0630](0630-acceptance-refused-after-a-schema-change.md) | Open: after a change of the schema, the sequence of the acceptances matters |
| [0640](0640-restored-retirement.md) | A restored retirement deleted the rows of a site that had returned |
| [0641](0641-holders-that-a-job-did-not-ask.md) | A job after a restore omitted the rows of holders that it did not ask |
| [0642](0642-undetected-rollbacks.md) | Rollbacks of the job store went undetected |
| [0643](0643-repeated-restores.md) | A second restore, and an empty store, went undetected |
| [0644](0644-partition-missing-without-bounds.md) | A job without bounds was done although a site lacked a day |
| [0645](0645-second-pin.md) | A repeated pin step left a second pin |
| [0646](0646-holder-that-missed-drops.md) | A holder that missed two drops could not serve a job pinned between them |
| [0661](0661-backup-of-a-discarded-disk.md) | A site's backup was reported as a restore of the job store |
| [0662](0662-open-rollback-evidence.md) | An unfinished pin step erased the evidence of a rollback |
| [0663](0663-late-replica-after-a-drop.md) | A late replica could not serve a job after a drop |
| [0664](0664-open-late-replica-with-later-partitions.md) | A late replica that already had a later partition could not serve a job |
| [0813](0813-unreadable-commit-file.md) | A coordinator without free descriptors reported a restore |
| [0828](0828-late-replica-was-never-used.md) | A job never used a replica that ingested its rows after the selection |
| [0851](0851-corrected-column-names.md) | An ingest that corrected column names was acknowledged and ignored |
| [0852](0852-repair-of-damaged-rows.md) | The documented remedies did not always repair a damaged row |
| [0853](0853-file-rows-of-upgraded-data.md) | Labels of upgraded rows had a wrong file_row |
| [0855](0855-purge-revoked-upgraded-versions.md) | Any purge revoked every version from before the upgrade |
| [0856](0856-purge-missed-reused-version.md) | A purge did not list a job whose version number was reused |
| [0857](0857-reservation-after-retirement.md) | A killed ingest's reservation outlived its site |
| [0858](0858-acceptance-against-outdated-sites.md) | A restore could not be completed after the columns had changed |
| [0859](0859-drop-on-a-full-disk.md) | A drop failed on a full disk |
| [0881](0881-rerun-preferred-a-missing-file.md) | A rerun preferred a missing registered file to its copy |
| [0900](0900-holders-that-a-backup-lacks.md) | After a restore, jobs omitted the rows of a returned site or of a new replica |
| [0901](0901-acceptance-during-pin-step.md) | A job omitted rows that were accepted during its pin step |
| [0906](0906-replica-of-a-removed-site.md) | After a restore, jobs omitted a site that only a replica served |
| [0907](0907-open-replicas-at-excluded-nodes.md) | After a restore, a job omitted a newer replica at the node of an excluded or retired site |
| [0908](0908-open-new-dataset-after-restore.md) | After a restore, the first job of a new dataset needed every node |
| [0909](0909-node-required-for-retired-replica.md) | After a restore, a dead node blocked jobs although a replica had its rows |
| [0910](0910-damaged-catalog-keys.md) | A damaged key column hid a site's rows, or a purged job |
| [0911](0911-column-names-at-other-holders.md) | A copy erased a site's column names, and a new disk's names were ignored |
| [0912](0912-append-repeated-under-another-name.md) | A killed append that was repeated at another holder counted twice |
| [0913](0913-acceptance-of-a-reused-name.md) | An acceptance stayed refused after a restore and a disk's rollback |
| [0914](0914-replica-of-a-removed-node.md) | No command could name a site whose own node was removed |
| [0915](0915-retirement-lost-by-a-restore.md) | A restore lost a retirement's purge |
| [0916](0916-damaged-copy-preferred.md) | A rerun read a damaged copy of a partition beside an intact one |
| [0917](0917-clock-stepped-back.md) | After the coordinator's clock stepped back, a killed ingest undid a purge |
| [0953](0953-purge-after-a-lost-manifest.md) | A purge left labels after a lost manifest |
| [0954](0954-purge-of-a-replica-without-a-token.md) | A purge never reached a replica that was ingested with the API token |
| [0975](0975-return-of-a-retired-site.md) | A retired site returned with only the rows of the holder that was accepted first |
| [0976](0976-acceptance-at-a-rebuilt-entry.md) | A restore lost rows at a site whose catalog entry was once damaged |
| [0977](0977-repair-of-a-site-without-partitions.md) | The repair of a site without partitions returned purged rows |
| [0978](0978-purge-after-a-conversion.md) | A purge missed the same rows in replaced appends |
| [0979](0979-retirement-after-an-undone-drop.md) | A retired site returned without a partition whose drop had been undone |
| [0980](0980-unchecked-rows-of-a-returned-site.md) | `site-accept` returned a stopped replica's rows unchecked, and printed 0 rows |
| [0981](0981-retirement-purge-and-an-interrupted-ingest.md) | The rows of a killed ingest survived `site-retire --purge` |
| [0982](0982-lost-rows-ingested-after-a-repair.md) | A restore at a repaired entry dropped lost rows that were ingested again |
| [0983](0983-purge-of-an-unnamed-partition.md) | The purge of an unnamed partition missed replaced appends with the same file |
| [0984](0984-purge-of-a-partition-that-the-backup-lacks.md) | After a restore, the purge of a converted partition missed its replaced append |
| [0985](0985-commit-file-read-error.md) | A read error on `FILE.commits` counted as a restore |
| [0987](0987-replica-of-a-removed-site.md) | After a restore, the replica of a removed site blocked jobs |
| [0990](0990-purge-misses-a-replica-that-the-backup-lacks.md) | A purge missed an interrupted first ingest that a restored backup lacks |
| [0991](0991-purge-of-appends-from-job-store-2.md) | A purge missed some replaced appends without IDs from job store version 2 |
| [0992](0992-purge-completed-an-unrelated-ingest.md) | The purge of another partition completed a replica's interrupted first ingest |
| [0993](0993-interrupted-replacement-at-a-rebuilt-entry.md) | The repair of a site's entry applied half of an interrupted replacement |
| [0994](0994-schema-of-a-site-retired-before-the-upgrade.md) | A site that was retired under job store version 2 returned without a schema |
| [0995](0995-replaced-append-at-a-rebuilt-entry.md) | At a damaged entry, `site-accept` was refused at a holder with a replaced append |
| [0996](0996-purge-misses-an-interrupted-append.md) | A purge missed an interrupted append of the same file |
| [1020](1020-purge-behind-an-unrecordable-command.md) | An interrupted command kept purges from a replica without write permission |
| [1021](1021-repeated-append-counted-twice-after-a-restore.md) | After a restore, an interrupted append and its repetition counted twice |
| [1040](1040-restore-undid-a-retirement.md) | Open: a restore undoes a later retirement that no holder has followed |
| [1060](1060-many-pending-drops-at-a-replica.md) | A replica with over 512 bytes of names to drop could not serve a job |
| [1061](1061-copy-that-overlaps-an-ingest.md) | A holder's copy undid an ingest that it overlapped |
| [1062](1062-missing-file-beside-a-late-replica.md) | A job failed on a missing file although a late replica had its rows |
| [1063](1063-acceptance-revoked-retained-rows.md) | An accepted loss revoked jobs whose rows a replica retained |
| [1064](1064-replacement-spared-a-concurrent-copy.md) | A replacement spared a partition that a replica copied meanwhile |
| [1080](1080-late-copy-of-a-keyed-directory.md) | A lagging replica's keyed directory ingest undid a replacement |
| [1083](1083-open-key-reused-for-other-rows.md) | A used key was accepted for other rows at another holder |
| [1100](1100-file-search-during-a-checkpoint.md) | A test of erasure missed bytes during a checkpoint |
| [1112](1112-dropped-mistake-at-one-site.md) | A dropped mistaken name blocked `assign --site --newest` |
| [1140](1140-waiting-command-undid-a-later-one.md) | A command that waited for the lock undid a later purge |
| [1141](1141-purge-of-a-file-read-with-other-options.md) | A purge missed an append that read the same file with other options |
| [1142](1142-accepted-loss-forgot-keys.md) | An accepted loss forgot used keys |
| [1143](1143-overlapping-replacements-lost-a-partition.md) | Two overlapping replacements lost a partition |
| [1144](1144-copied-append-survived-a-replacement.md) | The copy of an append survived the replacement that it overlapped |
| [1145](1145-renewed-order-undid-a-purge.md) | A renewed order undid a later purge |
| [1146](1146-keyed-copy-with-an-expired-day.md) | A replica's keyed ingest was refused every night |
| [1147](1147-refused-ingest-is-partly-applied.md) | An ingest that failed with `conflict` was partly applied |
| [1161](1161-outdated-retirement-log.md) | An outdated retirement log retired or erased a site that had been accepted since |
| [1162](1162-repeated-retirement-erased-nothing.md) | After a restore, a repeated retirement erased nothing at a holder with later ingests |
| [1166](1166-restore-steps-retired-a-returned-site.md) | The restore steps deleted the rows of a site that had returned |
| [1167](1167-ineffective-advice-after-a-restore.md) | After a restore, the advice of a refused `site-accept` had no effect |
| [1180](1180-restore-replayed-a-command-that-had-lost.md) | A restore replayed a command that had lost to an ingest of unchanged rows |
| [1181](1181-interrupted-append-displaced-an-acknowledged-one.md) | After a restore, an interrupted append displaced the acknowledged one with its name |
| [1182](1182-copy-of-a-twice-appended-file.md) | A replica could not copy both appends of one file |
| [1200](1200-repeated-lost-append-counted-twice.md) | A repeated lost append counted twice when its disk returned |
| [1201](1201-restore-dropped-a-kept-partition.md) | A restore dropped a partition that a new key had kept |
| [1202](1202-waiting-drop-undoes-a-keyed-ingest.md) | A waiting drop undid a later ingest of earlier contents |
| [1203](1203-purge-matches-other-ids.md) | A purge erased a replaced append with equal features and other IDs |
| [1204](1204-restore-undoes-a-followed-purge.md) | A restore undid a retirement's purge that one holder had followed |
| [1205](1205-waiting-ingest-undoes-a-local-purge.md) | A waiting ingest undid a later purge at its own holder |
| [1206](1206-repeated-purge-with-an-omitted-day.md) | A keyed purge that had omitted a dropped day could not be repeated |
| [1207](1207-reused-key-omitted-a-partition.md) | A used key with another input omitted a partition |
| [1208](1208-second-restore-applies-an-interrupted-drop.md) | A second restore let an interrupted drop undo a later ingest |
| [1220](1220-damaged-pin-reply-reported-a-restore.md) | A damaged site name in a pin's reply blocked every job |
| [1221](1221-keys-from-before-the-upgrade.md) | A key from before the upgrade counted as new at other holders |
| [1242](1242-purge-missed-an-older-disk.md) | A purge never reached a disk that was restored from an older copy |
| [1328](1328-purge-with-an-unreadable-commit-file.md) | A stored purge refused no waiting job after a read error |
| [1330](1330-second-restore-drops-a-kept-day.md) | A second restore dropped a day that a directory ingest had kept |
| [1331](1331-late-retries-during-a-restore.md) | Two kinds of late retry undid an ingest during a restore |
| [1332](1332-repair-undoes-a-replacement.md) | Open: a repair during a restore undoes an acknowledged replacement |
| [1333](1333-recorded-retry-is-refused.md) | The retry of an interrupted ingest was recorded, and then refused |
| [1340](1340-repair-repeats-an-old-purge.md) | A repair extended a purge of release 6a70870 to later rows |
| [1341](1341-backup-applies-a-refused-replacement.md) | Open: a disk backup can still apply a refused replacement |
| [1342](1342-repeated-rollback-discards-a-partition.md) | Accepting a disk backup discarded a partition that it held |
| [1343](1343-spared-rows-refused-as-purged.md) | Rows that a purge spared were refused as purged |
| [1345](1345-retry-beside-an-unknown-disk.md) | Open: during a restore, a late retry undoes the ingests of a disk that is accepted later |
| [1380](1380-late-replacement-with-another-digest.md) | A late retry of `--replace` dropped later partitions |
| [1381](1381-purge-missed-converted-ids.md) | A purge missed an append whose IDs changed their form |
| [1382](1382-purge-missed-an-extended-digest.md) | A purge missed an append of the same rows in other files |
| [1383](1383-late-retry-of-rows-without-ranges.md) | A late retry of an ingest from before the upgrade replaced newer rows |
| [1400](1400-purge-of-another-name-erased-a-newer-disk.md) | A purge of another partition erased rows on a disk that was newer than the catalog |
| [1401](1401-retry-during-a-restore.md) | A retry during a restore undid another holder's ingests |
| [1402](1402-repair-after-a-lost-reservation.md) | A repair let an interrupted replacement drop a later ingest |
| [1403](1403-repair-kept-a-revocation.md) | After a repair, a rerun on current rows was refused as purged |
| [1404](1404-purged-copy-stayed-listed.md) | A holder stayed listed for a partition whose files a purge had removed |
| [1405](1405-replacement-of-format-2-not-replayed.md) | Open: a restore returns rows that a replacement of release 6a70870 had removed |
| [1406](1406-disk-restored-after-a-purge.md) | Open: a disk that is restored after a purge keeps the rows until its next command |
| [1440](1440-retry-of-a-rolled-back-copy.md) | The retry of a rolled-back copy returned purged rows |
| [1441](1441-keys-of-unnamed-ingests-after-an-upgrade.md) | A late copy with the key of an unnamed ingest from before the upgrade undid a removal |
| [1442](1442-repair-after-an-upgrade.md) | After an upgrade, the repair of a damaged entry returned purged rows |
| [1443](1443-backup-with-a-refused-version.md) | Accepting a disk backup applied part of a refused replacement |
| [1482](1482-inferred-drop-on-a-diverged-disk.md) | Accepting a diverged disk deleted a partition at the replica |
| [1483](1483-drop-overtaken-by-a-copy.md) | A drop succeeded although a concurrent copy kept its partition |
| [1490](1490-daemon-start-acknowledged-an-ingest.md) | A daemon's start acknowledged a killed ingest |
| [1493](1493-open-keyed-copy-omits-a-lost-day.md) | Open: a keyed copy omits a day that was lost before the upgrade |
| [1496](1496-open-repeated-append-takes-a-pinned-name.md) | Open: the purge of a repeated append erases dropped rows that a job pins |
| [1497](1497-open-retry-returns-a-purged-file.md) | Open: the keyed retry of an append of several files returns a purged one |
| [1498](1498-open-false-refusals-of-keyed-retries.md) | Open: some keyed retries are refused with a false reason |
| [1500](1500-ingests-wait-for-acceptances.md) | During a restore, a replicated site's ingests wait for its acceptances |
| [1510](1510-retry-beside-a-removed-holder.md) | A retry undid the ingest of a holder outside the configuration |
| [1511](1511-refusal-omitted-the-retirement.md) | A refusal during a restore omitted the site's retirement |
| [1512](1512-open-accepted-site-without-an-ingest.md) | Open: jobs do not wait for an accepted site that never had an ingest |
| [1513](1513-configured-holder-hid-a-rebuilt-entry.md) | Open: a disk backup applies a refused ingest during a restore and a repair |
| [1540](1540-two-holders-used-one-key.md) | Two holders stored different rows under one key |
| [1541](1541-retry-after-a-repeated-rollback.md) | A retry returned purged rows after `site-accept` had repeated a rollback |
| [1542](1542-purge-missed-an-interrupted-replacement.md) | A purge missed an interrupted unnamed `--replace` of the same file |
| [1543](1543-acceptance-kept-unlisted-purged-rows.md) | `site-accept` kept an older disk's interrupted ingest of a purged partition |
| [1544](1544-late-copy-of-an-earlier-replacement.md) | The late copy of a `--replace` from before the upgrade dropped later partitions |
| [1580](1580-retry-of-an-overtaken-replacement.md) | The retry of a replacement succeeded although an earlier partition remained |
| [1581](1581-keyed-retry-after-a-name-collision.md) | The keyed retry of a killed append was refused as a late retry |
| [1582](1582-repeated-append-took-another-name.md) | A repeated purge erased a repeated append |
| [1583](1583-repetition-of-a-lost-replacement.md) | A lost replacement could not be repeated |
| [1584](1584-acceptance-conflicted-with-another-site.md) | An older disk could not be accepted after a file had moved or the columns had changed |
| [2442](2442-cancelled-operation-committed.md) | A cancelled operation still committed |
| [2443](2443-restore-resumed-an-ended-operation.md) | A restored job store ran an ended operation |
| [2444](2444-fleet-drop-recorded-nothing-at-a-late-site.md) | A fleet drop recorded nothing at a late site |
| [2445](2445-fleet-drop-had-an-old-base.md) | An earlier ingest undid a fleet drop after a restart |
| [2446](2446-earlier-export-replaced-a-later-one.md) | An earlier export replaced a later one |
| [2447](2447-operation-done-without-rows.md) | An operation was done with rows that no disk had |
| [2448](2448-emptied-directory-failed-an-operation.md) | An emptied site directory failed an operation for good |
| [2449](2449-shared-file-counted-at-every-site.md) | One file was ingested at every site |
| [2450](2450-cancelled-totals-omitted-commits.md) | A cancelled operation's totals omitted commits |
| [2453](2453-empty-region-list-selected-every-site.md) | An empty list of regions selected every site |
| [2454](2454-deletion-left-a-cancelled-ingests-files.md) | Deleting a dataset left the files of a cancelled ingest |
| [2477](2477-bound-of-another-form.md) | A bound of another form than the names dropped every day |
| [2490](2490-backup-with-old-members-forked-the-log.md) | A backup from before a change of members forked the log |
| [2491](2491-idle-leader-skipped-an-empty-relay.md) | An idle leader did not refill an empty relay |
| [2492](2492-replaced-idle-leader-kept-serving.md) | A replaced leader kept serving while it was idle |
| [2493](2493-stale-clone-took-over.md) | A stale clone of the job store took over |
| [2494](2494-status-permitted-an-unsafe-restore.md) | The status permitted a restore that lost commits |
| [2495](2495-former-member-voted-before-catching-up.md) | A former member voted before it had caught up |
| [2496](2496-paused-recovery-stood-by-for-good.md) | A coordinator that paused during its recovery stood by for good |
| [2497](2497-damaged-log-page-blocked-leadership.md) | One damaged page of the log's tables kept every coordinator from leading |
| [2498](2498-backup-reader-blocked-leadership.md) | After any purge, a reader of the SQLite file kept a coordinator from leading |
| [2499](2499-default-members-needed-the-leaders-region.md) | The default members of four regions needed the leader's region |
| [2500](2500-relay-disk-faults-blocked-the-log.md) | A full or failing relay disk blocked the log for good |
| [2501](2501-slow-link-never-led.md) | No coordinator led over a round trip of 3.5 s |
| [2512](2512-import-without-permission.md) | A holder without write permission could rewrite another site's pins |
| [2525](2525-table-retry-emptied-a-new-site.md) | A repeated `ingest_table` emptied a site that it had not known |
| [2526](2526-iceberg-retry-undid-a-snapshot.md) | A retry with a reloaded Iceberg table undid a later snapshot |
| [2527](2527-table-removed-other-rows.md) | `ingest_table` removed rows that only a replica held |
| [2528](2528-table-of-equal-rows-counted-twice.md) | A table that replaced equal rows could count twice |
| [2529](2529-renamed-feature-failed-at-every-site.md) | A renamed feature failed at every site |
| [2530](2530-table-gap-blocked-jobs.md) | A store without rows on one day blocked every job on that range |
| [2531](2531-table-failed-over-to-local-paths.md) | A table's ingest failed over to another host's paths |
| [2540](2540-lost-registered-file-counted-as-a-copy.md) | A deleted or overwritten registered file counted as a copy |
| [2541](2541-pinned-partitions-were-not-counted.md) | `dataset show` ignored partitions that only a job pins |
| [2542](2542-unusable-disk-counted-as-a-holder.md) | A node that started without a usable disk counted as a holder |
| [2543](2543-removed-node-was-listed-as-a-holder.md) | A removed node was listed as a holder |
| [2544](2544-earlier-registrations-counted-twice.md) | Two registrations of one file counted twice after an upgrade |
| [2545](2545-moved-holder-took-a-site-along.md) | A moved holder took a site to another region |
| [2546](2546-removed-holder-blocked-every-erasure.md) | A removed holder kept every purge pending |
| [2547](2547-manual-replica-was-evicted.md) | A manual replica was removed as surplus |
| [2549](2549-restoring-a-backup-could-remove-a-last-copy.md) | The runbook's restore could remove another site's last copy |
| [2550](2550-ingest-moved-to-a-holder-with-other-input.md) | An ingest moved to a holder with other input, and committed an empty day |
| [2562](2562-a-repeated-deletion-purged-later-rows.md) | A repeated `dataset delete` purged later rows |
| [2563](2563-dataset-delete-misreported-what-remained.md) | `dataset delete` misreported what remained, and returned retired sites |
| [2564](2564-rules-forgot-that-late-rows-belong-to-their-day.md) | Several rules forgot that late rows belong to their day |
| [2565](2565-a-stored-name-became-late-rows.md) | A stored partition became the late rows of another |
| [2566](2566-adopting-a-copy-undid-a-drop.md) | Adopting an automatic copy undid a drop |
| [2640](2640-a-repeated-retirement-erased-a-newer-dataset.md) | A repeated retirement erased a newer dataset |
| [2641](2641-a-tables-retry-removed-a-later-ingest.md) | A table's retry removed a later ingest |
| [2642](2642-a-compacted-file-beside-a-new-one-counted-twice.md) | A compacted file beside a new one counted twice |
| [2643](2643-the-late-row-recipe-refused-a-second-batch.md) | The recipe for late rows refused a second batch |
| [2644](2644-an-interrupted-adoption-deleted-a-copy.md) | An interrupted adoption deleted a copy |
| [2650](2650-first-copy-count-counted-a-lost-file.md) | The first copy count counted a file that was lost long before |
| [2651](2651-failed-disk-stopped-the-nightly-ingest.md) | A failed disk under a running daemon stopped the nightly ingest |
| [2652](2652-throttling-counted-as-damage.md) | An object store's throttling counted as damage |
| [2653](2653-repaired-replica-became-evictable.md) | A manual replica became evictable through its repair |
| [2600](2600-bounds-on-dates-that-do-not-sort.md) | A bound dropped the newest day of day-first dates |
| [2602](2602-paused-local-export-replaced-a-later-one.md) | A paused local export replaced a later one |
| [2604](2604-fleet-drop-refused-on-a-full-job-store.md) | A drop at all sites was refused on a full job store |
| [2620](2620-second-address-left-no-leader.md) | A second address of one server left no leader |
| [2621](2621-recovery-ran-on-a-former-primary.md) | `catalog-recover --lost` ran on a former primary |
| [2622](2622-unrecorded-promotion.md) | A job was done before the log had recorded a promotion |
| [2623](2623-former-primary-of-the-release.md) | A former primary from before the upgrade took over |
| [2624](2624-second-damaged-table.md) | A second damaged table blocked the repair of the log |
| [2625](2625-former-primary-in-the-host-list.md) | A former primary in the host list kept the leader unready |
| [2660](2660-replaced-job-store-took-over-without-consent.md) | A replaced job store took over without consent |
| [2661](2661-three-open-outages-of-the-log.md) | Three outages of the catalog log stay open |
| [2680](2680-open-remainders-of-the-input-rules.md) | Remainders of the rules on bounds, unfinished days and compactions |
| [2670](2670-a-repeated-retirement-missed-a-deleted-dataset.md) | A repeated retirement erased a new dataset after the earlier one was deleted |
| [2671](2671-a-tables-retry-undid-a-deletion.md) | A table call's retry undid a deletion or a replacement |
| [2672](2672-the-remedy-for-exchanged-rows-was-refused.md) | The documented remedy for exchanged rows was refused |
| [2673](2673-an-object-store-outage-stopped-all-copying.md) | An object store's outage stopped all copying |
| [2700](2700-adoption-applied-the-rules-for-retries.md) | Adoption applied the rules for retries |
| [2701](2701-adoption-waited-for-its-own-import.md) | Adoption waited for its own import |
| [2702](2702-a-job-omitted-a-site-whose-return-was-lost.md) | A job omitted a site whose return was lost |
| [2703](2703-a-directory-named-neither-node-nor-cluster.md) | A directory named neither its node nor its cluster |
| [2705](2705-an-empty-mount-point-passed-for-the-disk.md) | An empty mount point, or a former host, passed for the disk |
| [2706](2706-foreign-files-and-emptied-replicas.md) | Foreign files, emptied replicas, failing writes and stalled commands |
| [2730](2730-bounds-on-dates-without-a-leading-year.md) | A bound dropped the newest day of dates without a leading year |
| [2731](2731-job-without-a-skipped-day.md) | A job was done without a skipped day |
| [2732](2732-late-sites-blocked-the-catalog.md) | The search for late sites blocked the catalog |
| [2733](2733-redone-night-blocked-its-series.md) | Redoing a night whose first day was dropped blocked the series |
| [2736](2736-table-retry-after-an-earlier-snapshot.md) | A table call's retry undid a replacement that followed an earlier snapshot |
| [2738](2738-purge-refused-every-later-replacement.md) | One purge refused every later unnamed replacement |
| [2739](2739-append-repeated-stored-rows.md) | An append counted stored rows twice |
| [2830](2830-the-log-kept-every-input-file.md) | The log kept every input file, and the leader held each four times |
| [2850](2850-a-new-program-wrote-to-an-earlier-coordinator.md) | A new program wrote to an earlier coordinator |
| [2851](2851-the-remedy-for-damaged-rows-deleted-intact-ones.md) | The remedy for damaged rows deleted intact ones |
| [2852](2852-a-repeated-ingest-kept-damaged-rows.md) | A repeated ingest kept damaged rows |
| [2853](2853-checks-before-replacing-a-disk-passed-vacuously.md) | Checks before replacing a disk passed vacuously |
| [2854](2854-an-assigned-holder-could-not-accept-its-copy.md) | An assigned holder could not accept its copy |
| [2855](2855-a-second-upgrade-used-the-first-ones-log.md) | A second upgrade used the first one's log |
| [2856](2856-going-back-deleted-a-converted-sites-rows.md) | Going back deleted a converted site's rows |
| [2857](2857-a-full-disk-blocked-its-conversion.md) | A full disk blocked its conversion |
| [2859](2859-upgraded-rows-counted-twice-in-another-order.md) | Upgraded rows counted twice in another order |
| [2901](2901-repeated-retirement-erased-a-recreated-dataset.md) | A repeated retirement erased a recreated dataset |
| [2902](2902-repeated-deletion-deleted-later-jobs.md) | A repeated dataset deletion deleted later jobs |
| [2903](2903-repeated-operation-reached-another-site.md) | A repeated fleet drop deleted later rows of a returned site |
| [2904](2904-repeated-append-restored-a-dropped-day.md) | The retry of an append that added nothing restored a dropped day |
| [2912](2912-drop-during-the-listing-of-an-ingest.md) | A drop during a local ingest's listing does not hold (open) |
| [2936](2936-purge-omitted-unknown-jobs.md) | A purge omitted lost jobs, and the labels of jobs that the log lacks |
| [2937](2937-interrupted-ingest-left-files.md) | An interrupted ingest's files outlived a purge or a second deletion |
| [2938](2938-purge-erased-other-peoples-append.md) | A purge erased a former append with equal features and other IDs |
| [2960](2960-former-server-led-under-a-new-address.md) | A former server took over under an address that had never led |
| [2961](2961-coordinator-led-on-an-unmounted-volume.md) | A coordinator led on an unmounted volume |
| [2962](2962-lost-jobs-raised-no-alert.md) | Lost jobs raised no alert |
| [2964](2964-idle-timeout-left-the-log-unrepaired.md) | PostgreSQL's idle timeout left the log unrepaired |
| [2965](2965-failed-seal-hid-an-interrupted-takeover.md) | A failed seal hid an interrupted takeover |
| [2981](2981-tests-of-open-bugs.md) | Tests of open bugs that had none |
| [3000](3000-adoption-deleted-the-last-copy.md) | Adoption deleted the last copy of a partition |
| [3001](3001-open-bugs-of-directories-and-lost-commands.md) | Open bugs of sites' directories and lost commands |
| [3020](3020-retry-of-decimals-undid-later-commands.md) | After an upgrade, a retry of decimals undid a later command |
| [3021](3021-overlap-check-reread-partitions-and-ignored-weights.md) | The overlap check of an append reread partitions and ignored weights |
| [3023](3023-new-key-after-a-refusal-doubled-other-sites.md) | A new key after one site's refusal doubled the other sites' rows |
| [3060](3060-job-without-a-period-at-the-end-of-a-year.md) | A job was done without a period at the end of a year |
| [3061](3061-substitute-holder-counted-a-late-batch-twice.md) | A substitute holder counted a late batch twice |
| [3062](3062-labels-and-stray-words-refused-bounds.md) | Labels and stray words refused unambiguous bounds |
| [3040](3040-retries-in-order-refused-the-later-command.md) | Retries in their original order refused the later command |
| [3041](3041-retried-append-doubled-late-rows.md) | A retried append added late rows to a corrected day |
| [3046](3046-replacement-hid-a-deletion-from-a-listing-ingest.md) | A replacement hid a deletion from an ingest that was listing |
| [3047](3047-former-store-led-under-another-mount-point.md) | A former SQLite file took over under another mount point |
| [3080](3080-keyed-retry-undid-a-correction.md) | A keyed retry undid a correction that had changed nothing at its site |
| [3081](3081-open-remainders-of-appends-gaps-and-late-rows.md) | Remainders of the fixes of appends, gaps and late rows |
| [3221](3221-failed-retry-voided-a-partial-refusal.md) | A failed retry voided the refusal of an append |
| [3222](3222-changed-steps-were-taken-for-gaps.md) | Open: changed steps and half-years are taken for gaps |
| [3223](3223-excluded-neighbor-hid-a-lost-return.md) | An excluded neighbor hid a site's lost return |
| [3224](3224-before-dropped-january-of-one-command.md) | `--before` dropped the newest days of names without a year |
| [3226](3226-lost-replacement-without-an-adopted-object.md) | Open: a lost replacement without an adopted object removes nothing |
| [3103](3103-power-loss-restored-a-relays-unlinked-rows.md) | A power loss restored rows that a relay had written after confirming their purge |
| [3280](3280-adoption-removed-a-partition-that-another-holder-had-adopted.md) | Adoption removed a partition that another holder had adopted |
