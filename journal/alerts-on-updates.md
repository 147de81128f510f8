# Alerts on updates

**The problem.** The nightly tests look at a whole seal at once: they rank a member's customers, and set its threshold from how all of them moved. An update is a few rows, and must be served within seconds.
Without alerts on it, a member could polish a row just before the customer applied, and take it back before the night.

| option | verdict |
|---|---|
| Run the nightly examination on every entry. | It takes seconds for each member at 40 million customers, and there are several entries a second. Not built. |
| Keep the version's thresholds fixed until the next night. | A first version has seen no change, so its threshold is the floor, and a day of honest updates would be alerted wholesale. Not built. |
| **Keep each member's views and peaks in memory, and let the threshold follow the rises that updates bring.** | Chosen, as `model::alerts::Watch`. It takes about 26 bytes a customer. |

Three rules came from asking what a liar would do with that.

- Only a rise above a row's peak counts, or one row moved up and down would lift the threshold.
- An alert that was sealed is judged by the sealed threshold, so lifting the threshold ends none.
- A sealed `anomaly` stands for the version. It may rest on a whole band of customers, and an update that changed nothing would otherwise clear it.

**What it catches.** `tribunal-lab attack` has each member in turn lie about 91,400 declined applications, in four synthetic worlds and on Taiwan.

| lie | known customer: flipped, alerted | new customer: flipped, alerted |
|---|---|---|
| the strongest donor's row | 47%, 95% | 47%, 74% |
| a different good row for each | 47%, 93% | 47%, 12% |
| crafted | 49%, 100% | 49%, 86% |
| rehearsed against the tests | 5%, 0.1% | 46%, 0 |

No flip was certified, and no honest member was framed. For a new customer there is no earlier row, so the alerts are worth little against a liar who has rehearsed, and only the certificate is left.

**A wrong guess.** We let a new customer be certified once all members but one had answered, since the certificate covers one member. But the silent member need not be the liar. [An attacker found that](the-overlay.md#what-an-attack-from-the-code-found).

**Left as it is.** Peaks that updates set are not carried into the next version's history, so a leap back from a bad row that no file ever held is forgotten overnight.
