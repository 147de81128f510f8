# J18. A change feed's old images and deletions were served as live rows

**Trigger.** Delta's change feed as NDJSON, sorted so that `update_preimage` came last. Airbyte's `_ab_cdc_deleted_at` and DMS's `Op = D` were taken as live too.

**Cause.** Only `__deleted` and `_fivetran_deleted` were obeyed. A few other names drew a warning, and none if they were ignored or were features.

**Fix.** `source/changes.rs` obeys every tool's own names, and refuses a plain name such as `Op` until `change_marks` says what it is. The warning is gone. [The design](../change-feeds.md) has the options.

**Cost.** A table with such a plain name, or with kinds of change, is read once more for that column. A true feature called `is_deleted` needs one line in its TOML file.

**Tests.** `every_tools_deletions_and_old_images_are_obeyed_in_every_format_and_order` and `a_plain_name_takes_no_row_away_until_its_owner_says_what_it_is`.
