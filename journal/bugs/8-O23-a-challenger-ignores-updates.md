# O23. `monitor --challenger` ignored updates

**Found by.** Reading. The manual admitted it.

**How it showed.** The served version, as its own challenger, disagreed with itself on customers who had had an update.

**Cause.** A challenger was scored on its seals alone, so that no update could show it an application's outcome.

**Fix.** Each application is scored on the challenger as it stood at that application's revision.

**What is left.** Members embed updates only for a version that is served, or is about to be. So a candidate has none, and a past version has none from after its time. Sending those would disclose each row under a second set of towers.

Two more things went by this number. A record holds at most eight application fields, as a charter does. And `reasons` cannot explain some customers of releases 1.0.0 and 2.0.0, which did not store their rows. We changed neither.

**Cost.** The command holds every value that the challenger's rows have had, and reads its entries once more.

**Test.** `figures::every_figure_follows_from_the_answers_with_products_tokens_updates_and_overridden_declines`.
