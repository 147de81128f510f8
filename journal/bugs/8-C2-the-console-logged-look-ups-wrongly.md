# C2. The console logged look-ups wrongly, and hid things

**Found** by testers, who are models, in 7.0.0.

| how it showed | cause | fix |
|---|---|---|
| Correcting a customer's ID emptied the application's ID, so the decision was logged without it. | The boxes were emptied whenever the customer changed, so that one customer's application is never logged for the next. | They stay if the last ID named nobody. |
| A double click logged two decisions. | Each click submitted the form. | A second click, a held Enter, and a submission while one is under way are ignored. |
| "Rolled back" hid whether a version was kept. | One cell had one word. | It has both. |
| An old run's notice hid the last run's outcome. | The page showed the latest halt, however old. | That notice is gone, and the last run has an outcome. |
| A withdrawn token gave an empty form. | The page reloads to drop its data, and forgot why. | The reason outlasts the reload. |
| Long IDs overflowed their boxes. | Figures did not wrap. | They do, and so does the form. |

**Cost.** The console no longer gives the reason for a halt that a later run has followed.

**Tests**, in Chromium: the last three in `console::look_up`, and `states::a_waiting_candidate_and_a_rollback_show_among_the_versions`.
