# O11, O12 and O49. Alerts that are missed or needless (open)

Reviews, by models, listed these for 7.0.0. Each test is in `alerts::open_bugs`, and is expected to panic.

| | what happens | why it stays | test |
|---|---|---|---|
| O11 | A replay in a first version raises no alert, unless its donor is among the very safest. | There is no earlier view, and an honest member may well disagree with the others. | `a_replay_in_a_first_version_is_alerted` |
| O12 | If every checkpoint is lost and a coordinator's copy is left, peaks that had raised no alert are forgotten. | Copying whole checkpoints to the coordinators costs 14 MB a million customers each night. Doubting everyone would refer everyone after each such loss. | `peaks_that_have_raised_no_alert_outlast_the_loss_of_every_checkpoint` |
| O12 | Two customers who share 64 bits of their key share their peaks and alerts. | Rosters share no more of a key. Among 250 million, the chance that any pair does is 0.2%. | `customers_who_share_a_stable_key_share_no_peak` |
| O49 | A corrected row keeps its `anomaly` once the towers are new, until that ages or is cleared. | The boundary that it broke says nothing of other towers, and a liar can widen the new one (A35). | `a_corrected_row_ends_its_anomaly_under_new_towers` |

The rest follow from [the rules](../alerts-at-the-edges.md): a rollback judges by today's peaks and threshold, and a broken table's peaks last until `void-run`.
