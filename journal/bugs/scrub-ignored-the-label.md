# `scrub` called a backup with a lost label sound

## How it showed

An independent test of the operator's tools, by a model, found it. A backup whose label was deleted,
or whose label and manifest were damaged, passed `scrub --deep`, and could not be adopted.

## The cause

The command dropped every error of the label, and audited the backup as a live bucket, without its
manifest.

## The fix

A label that is missing, damaged or of another format is a finding. A bucket is audited by its
manifest whenever an adoption would go by that manifest.

## The test

`promises/restore::a_scrub_reports_a_backups_lost_label_and_the_next_backup_repairs_it`.

## What it cost

The scrub of a backup makes one more listing, and reads the manifest twice.
