# Leads on 5.0.0 that needed no fix of their own

Testers (models) had seen each of these once, or read it from the code. *Run* means that we tried it on real processes of 6.0.0. The leads that were bugs have their own entries.

| lead | how we checked | outcome |
|---|---|---|
| A decline within the grace never gets the absent member's codes. | read | Right. That member's row had no part in the decision, so its codes would be false reasons, and asking would tell it of a decline (F10). |
| After a ban, `refresh` says that the column "is gone; restore it". | read | The message goes on "or train afresh", which is the remedy. Nothing is served wrongly. |
| The README asked for 110,000 labels, and `train` for 125,000. | run | The README was wrong. It now gives 130,000, which allows for those who are held out. |
| With a history, drift and certified shares are judged only at the median loan. | read | Today's table has no loans, and both versions are judged alike. `max_changed_actions` uses real applications. |
| A recorded loan might raise `anomaly`. | read | It can, if it lies beyond every loan that the heads were fitted to, as a held-out one may. The model has seen no such loan, so referring it is right. The manual now says so. |
| A history in another unit warns at a first training, and not at the next. | run | Since T18, both halt. |
| NDJSON in UTF-16 was told that it had no `customer_id`. | run | Since T53, the error asks for UTF-8. |
| So is NDJSON after a comment. `t.TOML` is refused, and so are parts whose columns differ in capitals. | the first was run | These are refusals that name the file, so nothing is misread or lost. |
| Workers could halt on stray % signs where a trainer alone would not. | read | Each cell is now held to the bins alone, whatever its batch. |
| `update(frame.to_dict("records"))` raises on NaN. | read | JSON has no NaN. It raises before it sends anything, and `update(frame)` takes the frame itself. |
| A nested object among categories is taken with a warning only. | not run | It is an unseen category, like any other text. |
| A batch's reply that is not taken within 10 s closes its whole connection. | read | That frees the memory which the reply holds. Its decisions are logged, and the connection's other calls fail openly and can be sent again. |
