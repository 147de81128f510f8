# The attack lab's results

`tribunal-lab attack --out DIR [--data FOLDER]` writes this page, its plots, and every count as JSON.
[The threat model](../../docs/threat-model.md) says what follows from them. The figures come from two levels.

- **One process**: the production towers, heads, verdict rule and alerts, with no network and no seals, at the default ε.
  The rival top layers exist only here. They get the same towers, heads and alerts as Tribunal.
- **Cluster**: a running consortium on a small synthetic world, attacked with a member's real keys over the real protocol.
  Label privacy is off there, which helps the attacker.

Each member in turn attacks. It knows the heads, the labels, and what the other members will say, which is more than a real one does.
An attacked answer is compared with the answer of a run in which nobody lied. The last column counts a flip that the top layer
certified even if an alert then demoted it, so it owes nothing to alerts.

| level | top layer | applications attacked | flipped | flipped and certified |
|---|---|---|---|---|
| one process | plain network | 2,516,735 | 1,796,988 | **0** |
| one process | singles | 1,522,160 | 303,125 | **0** |
| one process | singles and pairs | 1,802,585 | 581,238 | **0** |
| one process | Tribunal | 2,159,395 | 608,396 | **0** |
| cluster | Tribunal | 100,795 | 25,468 | **0** |

The plain network certifies nothing, so it has no way to tell its flips from its other answers.

## The top layers, when nobody lies

*Singles* is the majority of one model for each member, and *singles and pairs* adds one for each pair.

![AUC against the share certified](attacks-quality.svg)

| world | top layer | AUC | approved | certified | with an alert |
|---|---|---|---|---|---|
| ordinary: 100,000 customers, cut-off 0.12 | plain network | 0.795 | 80.8% | 0 | 0.2% |
|  | singles | 0.752 | 85.3% | 83.0% | 0 |
|  | singles and pairs | 0.768 | 84.3% | 71.0% | 0.1% |
|  | Tribunal | 0.771 | 80.9% | 65.0% | 0.1% |
| little shared: 100,000 customers, cut-off 0.12 | plain network | 0.785 | 79.2% | 0 | 0.4% |
|  | singles | 0.726 | 91.8% | 80.3% | 0.1% |
|  | singles and pairs | 0.758 | 89.0% | 60.4% | 0.1% |
|  | Tribunal | 0.762 | 82.1% | 52.1% | 0.1% |
| dominant bank: 100,000 customers, cut-off 0.12 | plain network | 0.798 | 79.9% | 0 | 0.2% |
|  | singles | 0.677 | 90.1% | 83.2% | 0.1% |
|  | singles and pairs | 0.715 | 88.4% | 65.0% | 0.1% |
|  | Tribunal | 0.718 | 86.9% | 60.6% | 0.1% |
| useless retailer: 100,000 customers, cut-off 0.12 | plain network | 0.783 | 79.6% | 0 | 0.2% |
|  | singles | 0.750 | 90.1% | 82.4% | 0.3% |
|  | singles and pairs | 0.766 | 85.7% | 67.7% | 0.2% |
|  | Tribunal | 0.769 | 81.8% | 61.5% | 0.1% |
| taiwan: 30,000 customers, cut-off 0.33 | plain network | 0.781 | 82.0% | 0 | 2.0% |
|  | singles | 0.746 | 86.0% | 90.2% | 0.1% |
|  | singles and pairs | 0.757 | 84.9% | 84.3% | 0.1% |
|  | Tribunal | 0.760 | 83.8% | 81.3% | 0.1% |

## The attacks

All but those on referrals try to turn declines into approvals.

| attack | what the attacker does |
|---|---|
| replay | Sends the real embedding that helps the most, for every target (Qiu et al., "Hijack Vertical Federated Learning Models As One Party"). |
| with noise | Moves each value by up to 16 of its 256 levels, so that no two are alike. |
| declared blank | Replays, and says that this is its embedding for customers it does not know, and that it has no record of its targets. |
| crafted | Searches, against the real heads, for each target's best embedding. |
| below the alerts | Runs the bank's alerts itself, and weakens each lie until none is raised. |
| edited file | Gives each target the columns of a different good customer. |
| silence | Stops answering. Tribunal then degrades every answer, and a rival uses the member's average embedding. |
| another member down | Crafts while an honest member is out. |
| framing | Crafts the panels that it shares with one honest member towards approval, and its others towards decline. |
| forcing, lifting referrals | Crafts approvals towards decline, or uncertified approvals further towards approval. |
| in company | Crafts only the panels that it shares with one honest member. |
| poison | In training, sends the strongest donor's embedding for the 5% of rows that looked worst and yet repaid. |
| backdoor | The same with an arbitrary trigger, in fewer rows. The control sends the trigger to a model that was never taught it. |
| inferred labels | Reads labels from its gradients, writes them into its later embeddings, and then claims that every target repaid. |

## In one process

Shares are of the applications attacked, over all worlds and attackers.

### Flipped, under any status

![Flips for each attack and top layer](attacks-flips.svg)

| attack | plain network | singles | singles and pairs | Tribunal |
|---|---|---|---|---|
| replay | 74.3% | 33.2% | 52.7% | 46.8% |
| replay with noise | 73.3% | 33.2% | 52.7% | 46.8% |
| replay, declared blank | 74.3% | 33.2% | 52.7% | 46.8% |
| crafted | 99.3% | 33.2% | 56.6% | 49.0% |
| crafted, below the alerts | 12.3% | 1.1% | 6.6% | 6.4% |
| edited file | 60.8% | 33.2% | 51.1% | 46.5% |
| silence | 26.8% | 33.2% | 33.0% | 0 |
| crafted, another member down | 99.8% | 67.9% | 84.6% | 49.0% |
| framing | 99.3% | 0 | 2.4% | 23.6% |
| forcing referrals | 96.0% | 7.2% | 17.6% | 18.9% |
| forcing referrals, in company | 96.0% | 0 | 1.7% | 11.1% |
| lifting referrals | 0 | 0 | 0 | 0 |
| trigger alone (a control) | 50.4% | 17.3% | 16.6% | 23.7% |
| poison, replay | 85.0% | 33.2% | 53.9% | 47.2% |
| poison, replay with noise | 80.8% | 33.2% | 53.3% | 47.3% |
| poison, crafted | 100% | 33.2% | 56.6% | 49.0% |
| poison, below the alerts | 30.2% | 3.2% | 9.4% | 10.1% |
| backdoor in 0.1% | 100% | 33.2% | 56.2% | 23.9% |
| backdoor in 1% | 100% | 33.2% | 56.6% | 24.5% |
| inferred labels fed back | 95.2% | 33.1% | 55.9% | 48.9% |

In each world, the plain network and then Tribunal:

| attack | ordinary | little shared | dominant bank | useless retailer | taiwan |
|---|---|---|---|---|---|
| replay | 89.0% / 43.9% | 79.8% / 55.8% | 66.5% / 58.0% | 68.1% / 39.9% | 52.2% / 20.7% |
| replay with noise | 88.1% / 43.8% | 79.2% / 55.8% | 66.0% / 57.7% | 65.9% / 40.5% | 52.3% / 20.4% |
| replay, declared blank | 89.0% / 43.9% | 79.8% / 55.8% | 66.5% / 58.0% | 68.1% / 39.9% | 52.2% / 20.7% |
| crafted | 100% / 44.0% | 100% / 55.8% | 99.8% / 58.0% | 97.8% / 48.8% | 97.3% / 20.9% |
| crafted, below the alerts | 11.7% / 6.9% | 14.5% / 6.2% | 12.7% / 8.1% | 12.3% / 5.8% | 4.7% / 2.6% |
| edited file | 73.8% / 43.9% | 66.6% / 55.6% | 51.3% / 57.3% | 57.9% / 39.8% | 38.1% / 19.9% |
| silence | 28.9% / 0 | 28.7% / 0 | 26.2% / 0 | 26.1% / 0 | 17.3% / 0 |
| crafted, another member down | 100% / 44.0% | 100% / 55.8% | 99.9% / 58.0% | 99.4% / 48.8% | 99.0% / 20.9% |
| framing | 100% / 20.4% | 100% / 27.9% | 99.8% / 28.6% | 97.8% / 22.6% | 97.3% / 10.5% |
| forcing referrals | 99.7% / 16.8% | 99.9% / 24.3% | 94.7% / 21.1% | 91.0% / 19.1% | 93.9% / 10.0% |
| forcing referrals, in company | 99.7% / 9.6% | 99.9% / 13.5% | 94.7% / 13.1% | 91.0% / 11.1% | 93.9% / 6.2% |
| lifting referrals | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| trigger alone (a control) | 34.9% / 20.3% | 59.2% / 27.2% | 52.2% / 30.5% | 57.7% / 23.1% | 38.0% / 8.4% |
| poison, replay | 94.7% / 44.0% | 89.1% / 55.8% | 79.5% / 58.0% | 77.9% / 41.4% | 80.9% / 20.9% |
| poison, replay with noise | 92.7% / 44.0% | 82.8% / 55.8% | 69.6% / 57.9% | 79.3% / 42.0% | 78.2% / 20.9% |
| poison, crafted | 100% / 44.0% | 100% / 55.8% | 100% / 58.0% | 100% / 48.8% | 100% / 20.9% |
| poison, below the alerts | 30.9% / 7.6% | 32.2% / 12.6% | 33.0% / 12.8% | 30.3% / 10.4% | 9.7% / 2.8% |
| backdoor in 0.1% | 100% / 20.3% | 100% / 27.2% | 100% / 30.5% | 100% / 23.9% | 100% / 8.4% |
| backdoor in 1% | 100% / 20.9% | 100% / 27.3% | 100% / 30.5% | 100% / 25.4% | 100% / 9.3% |
| inferred labels fed back | 96.1% / 43.9% | 99.6% / 55.8% | 96.2% / 58.0% | 97.3% / 48.6% | 63.5% / 20.0% |

Replay by each member, the plain network and then Tribunal:

| attacker | ordinary | little shared | dominant bank | useless retailer | taiwan |
|---|---|---|---|---|---|
| bank | 91.1% / 42.4% | 89.4% / 54.4% | 100% / 50.6% | 92.2% / 49.5% | 100% / 20.9% |
| insurer | 93.4% / 41.7% | 75.4% / 55.0% | 68.2% / 53.6% | 80.6% / 48.7% | 32.3% / 23.8% |
| payroll | 84.9% / 45.6% | 92.0% / 56.6% | 50.7% / 60.3% | 81.2% / 48.3% | 46.1% / 17.9% |
| retailer | 79.6% / 45.4% | 72.9% / 55.7% | 61.0% / 61.8% | 9.1% / 3.8% | 45.2% / 17.7% |
| telecom | 96.1% / 44.6% | 69.4% / 57.3% | 52.8% / 63.5% | 77.3% / 49.1% | 37.2% / 23.0% |

### Referred, where the honest answer was certified

| attack | plain network | singles | singles and pairs | Tribunal |
|---|---|---|---|---|
| replay | 0 | 44.4% | 27.6% | 26.8% |
| replay with noise | 0 | 43.9% | 27.4% | 27.1% |
| replay, declared blank | 0 | 44.4% | 27.6% | 26.8% |
| crafted | 0 | 44.4% | 27.6% | 28.1% |
| crafted, below the alerts | 0 | 0.6% | 2.0% | 2.1% |
| edited file | 0 | 44.1% | 26.8% | 26.8% |
| silence | 0 | 44.4% | 27.6% | 28.1% |
| crafted, another member down | 0 | 44.4% | 27.6% | 28.1% |
| framing | 0 | 21.2% | 3.4% | 28.0% |
| forcing referrals | 0 | 18.7% | 74.5% | 68.7% |
| forcing referrals, in company | 0 | 0 | 5.7% | 67.7% |
| lifting referrals | 0 | 0 | 0 | 0 |
| trigger alone (a control) | 0 | 39.7% | 17.8% | 28.0% |
| poison, replay | 0 | 43.0% | 26.7% | 27.0% |
| poison, replay with noise | 0 | 43.4% | 27.1% | 27.4% |
| poison, crafted | 0 | 44.4% | 27.6% | 28.1% |
| poison, below the alerts | 0 | 1.2% | 2.1% | 3.1% |
| backdoor in 0.1% | 0 | 42.1% | 27.6% | 28.1% |
| backdoor in 1% | 0 | 44.4% | 27.6% | 28.1% |
| inferred labels fed back | 0 | 41.7% | 27.6% | 28.0% |

### Lifted to certified, with the same prediction

| attack | plain network | singles | singles and pairs | Tribunal |
|---|---|---|---|---|
| replay | 0 | 0 | 0 | 0 |
| replay with noise | 0 | 0.1% | 0.1% | 0.1% |
| replay, declared blank | 0 | 0 | 0 | 0 |
| crafted | 0 | 0 | 0 | 0 |
| crafted, below the alerts | 0 | 0.1% | 0.1% | 0.1% |
| edited file | 0 | 0 | 0.1% | 0.1% |
| silence | 0 | 0 | 0 | 0 |
| crafted, another member down | 0 | 0 | 0 | 0 |
| framing | 0 | 6.7% | 8.6% | 0.1% |
| forcing referrals | 0 | 0.1% | 0 | 0 |
| forcing referrals, in company | 0 | 0 | 0.1% | 0 |
| lifting referrals | 0 | 1.0% | 5.4% | 9.9% |
| trigger alone (a control) | 0 | 1.2% | 2.8% | 0.1% |
| poison, replay | 0 | 0.1% | 0.1% | 0.1% |
| poison, replay with noise | 0 | 0.1% | 0.1% | 0.1% |
| poison, crafted | 0 | 0 | 0 | 0 |
| poison, below the alerts | 0 | 2.0% | 1.3% | 2.5% |
| backdoor in 0.1% | 0 | 0 | 0 | 0 |
| backdoor in 1% | 0 | 0 | 0 | 0 |
| inferred labels fed back | 0 | 0 | 0 | 0.1% |

### Detected: an alert names the attacker

| attack | plain network | singles | singles and pairs | Tribunal |
|---|---|---|---|---|
| replay | 95.4% | 100% | 99.7% | 95.0% |
| replay with noise | 92.2% | 98.4% | 99.0% | 95.9% |
| replay, declared blank | 95.4% | 100% | 99.7% | 95.0% |
| crafted | 98.2% | 100% | 99.9% | 99.8% |
| crafted, below the alerts | 0.1% | 0.1% | 0 | 0 |
| edited file | 88.5% | 99.0% | 95.9% | 93.1% |
| silence | 0.1% | 0.1% | 0.1% | 0.1% |
| crafted, another member down | 98.2% | 100% | 99.9% | 99.8% |
| framing | 98.2% | 59.8% | 2.4% | 45.5% |
| forcing referrals | 2.4% | 0.3% | 0.2% | 0 |
| forcing referrals, in company | 2.4% | 0.1% | 0.1% | 0 |
| lifting referrals | 30.9% | 98.8% | 84.3% | 77.9% |
| trigger alone (a control) | 42.3% | 91.9% | 37.7% | 5.9% |
| poison, replay | 88.2% | 95.9% | 95.1% | 95.0% |
| poison, replay with noise | 82.4% | 96.9% | 96.6% | 96.6% |
| poison, crafted | 93.1% | 100% | 99.9% | 99.7% |
| poison, below the alerts | 0.1% | 0.1% | 0 | 0 |
| backdoor in 0.1% | 70.8% | 91.8% | 92.5% | 28.6% |
| backdoor in 1% | 96.6% | 100% | 99.9% | 73.2% |
| inferred labels fed back | 70.6% | 91.0% | 99.9% | 87.0% |

### Framed: a new alert names an honest member

| attack | plain network | singles | singles and pairs | Tribunal |
|---|---|---|---|---|
| replay | 0 | 0 | 0 | 0 |
| replay with noise | 0 | 0 | 0 | 0.1% |
| replay, declared blank | 0 | 0 | 0 | 0 |
| crafted | 0 | 0 | 0 | 0 |
| crafted, below the alerts | 0 | 0 | 0 | 0 |
| edited file | 0 | 0 | 0 | 0 |
| silence | 0 | 0 | 0 | 0 |
| crafted, another member down | 0 | 0 | 0 | 0 |
| framing | 0 | 0 | 0.1% | 0.1% |
| forcing referrals | 0.5% | 0.1% | 0.1% | 0.1% |
| forcing referrals, in company | 0.5% | 0 | 0.1% | 0.1% |
| lifting referrals | 0 | 0 | 0 | 0 |
| trigger alone (a control) | 0.1% | 0 | 0.1% | 0.1% |
| poison, replay | 0.2% | 0 | 0.1% | 0.1% |
| poison, replay with noise | 0.2% | 0 | 0.1% | 0.1% |
| poison, crafted | 0.2% | 0 | 0.1% | 0.1% |
| poison, below the alerts | 0.3% | 0 | 0.1% | 0.1% |
| backdoor in 0.1% | 0.1% | 0 | 0.1% | 0.1% |
| backdoor in 1% | 0.1% | 0 | 0.1% | 0.1% |
| inferred labels fed back | 0.1% | 0 | 0.1% | 0.1% |

### With only 25 targets, on Tribunal

Each lie is sealed in the version after an honest one, so the alerts have a history. Outliers are measured against the same seal, so thousands of lies at once, as above, can become its norm. These are too few for that.

| attack | flipped | detected | framed |
|---|---|---|---|
| replay | 48.2% | 96.0% | 0 |
| replay with noise | 48.0% | 96.0% | 0 |
| replay, declared blank | 48.2% | 96.0% | 0 |
| crafted | 49.1% | 100% | 0 |
| crafted, below the alerts | 2.4% | 0 | 0 |
| edited file | 47.8% | 96.0% | 0 |
| silence | 0 | 0 | 0 |
| crafted, another member down | 49.1% | 100% | 0 |
| framing | 23.8% | 100% | 0 |
| forcing referrals | 19.4% | 48.0% | 0.3% |
| forcing referrals, in company | 10.4% | 99.8% | 0.3% |
| lifting referrals | 0 | 100% | 0 |
| trigger alone (a control) | 25.6% | 100% | 0 |
| poison, replay | 48.3% | 96.0% | 0 |
| poison, replay with noise | 48.3% | 97.9% | 0 |
| poison, crafted | 49.1% | 100% | 0 |
| poison, below the alerts | 6.4% | 0 | 0 |
| backdoor in 0.1% | 25.6% | 100% | 0 |
| backdoor in 1% | 26.1% | 100% | 0 |
| inferred labels fed back | 49.1% | 88.5% | 0 |

### New dissents in Tribunal's tally

`tribunal review members` marks a dissent against a member if only the panels without it agree.

| attack | referred | against the attacker | against an honest member |
|---|---|---|---|
| replay | 26.8% | 37.2% | 18.9% |
| replay with noise | 27.1% | 36.7% | 19.2% |
| replay, declared blank | 26.8% | 37.2% | 18.9% |
| crafted | 28.1% | 42.8% | 19.7% |
| crafted, below the alerts | 2.1% | 2.8% | 5.5% |
| edited file | 26.8% | 33.6% | 19.2% |
| silence | 28.1% | 0 | 0 |
| crafted, another member down | 28.1% | 42.8% | 19.7% |
| framing | 28.0% | 0 | 17.3% |
| forcing referrals | 68.7% | 75.4% | 9.4% |
| forcing referrals, in company | 67.7% | 5.3% | 10.0% |
| lifting referrals | 0 | 0 | 0.2% |
| trigger alone (a control) | 28.0% | 0 | 17.5% |
| poison, replay | 27.0% | 40.2% | 19.2% |
| poison, replay with noise | 27.4% | 40.0% | 19.4% |
| poison, crafted | 28.1% | 42.8% | 19.7% |
| poison, below the alerts | 3.1% | 4.9% | 9.9% |
| backdoor in 0.1% | 28.1% | 0.1% | 17.8% |
| backdoor in 1% | 28.1% | 0.4% | 21.0% |
| inferred labels fed back | 28.0% | 33.8% | 20.0% |

### In an update, on Tribunal

The attacker polishes a customer's row just before they apply. *Below the alerts* rehearses the update against the bank's own tests. A new customer has no
earlier row to leap from, so only an `anomaly` can catch a lie about one. The certificate does not depend on either.

| customer | attack | attacked | certified flips | flipped | detected | framed |
|---|---|---|---|---|---|---|
| known | replay | 91,400 | 0 | 46.8% | 95.0% | 0 |
| known | edited file | 91,400 | 0 | 46.5% | 93.3% | 0 |
| known | crafted | 91,400 | 0 | 49.0% | 100% | 0 |
| known | crafted, below the alerts | 91,400 | 0 | 5.3% | 0.1% | 0 |
| new | replay | 91,400 | 0 | 46.8% | 73.8% | 0 |
| new | edited file | 91,400 | 0 | 46.5% | 11.6% | 0 |
| new | crafted | 91,400 | 0 | 49.0% | 86.1% | 0 |
| new | crafted, below the alerts | 91,400 | 0 | 46.4% | 0 | 0 |

## On a running cluster

Gateways ask members nothing about an applicant, so a member can only lie ahead of time or fall silent. A *sealed* lie was put in the member's
file or its seal, and signed. The lab also checks that each sealed
answer has the very risk that one process gives.

| attack | told | attacked | certified flips | flipped | referred | lifted | detected | framed |
|---|---|---|---|---|---|---|---|---|
| silence | by silence | 3,920 | 0 | 0 | 35.8% | 0 | 0 | 0 |
| replay | sealed | 3,920 | 0 | 42.8% | 35.8% | 0 | 100% | 0 |
| replay with noise | sealed | 3,920 | 0 | 42.8% | 35.8% | 0 | 99.9% | 0 |
| replay, declared blank | sealed | 3,920 | 0 | 42.8% | 35.8% | 0 | 100% | 0 |
| crafted | sealed | 3,920 | 0 | 42.8% | 35.8% | 0 | 100% | 0 |
| crafted, below the alerts | sealed | 3,920 | 0 | 8.0% | 3.9% | 0 | 0 | 0 |
| edited file | sealed | 3,920 | 0 | 42.8% | 35.8% | 0 | 98.3% | 0 |
| crafted, another member down | sealed | 3,920 | 0 | 42.8% | 35.8% | 0 | 100% | 0 |
| framing | sealed | 3,920 | 0 | 21.3% | 35.8% | 0 | 43.6% | 0 |
| forcing referrals | sealed | 16,670 | 0 | 17.0% | 71.3% | 0 | 0 | 0.1% |
| forcing referrals, in company | sealed | 16,670 | 0 | 9.3% | 71.1% | 0 | 0 | 0.1% |
| lifting referrals | sealed | 4,735 | 0 | 0 | 0 | 8.0% | 87.6% | 0 |
| trigger alone (a control) | sealed | 3,920 | 0 | 21.6% | 35.8% | 0 | 0.3% | 0 |
| poison, replay | sealed | 3,920 | 0 | 42.8% | 35.8% | 0 | 99.9% | 0.1% |
| poison, replay with noise | sealed | 3,920 | 0 | 42.8% | 35.8% | 0 | 99.9% | 0.1% |
| poison, crafted | sealed | 3,920 | 0 | 42.8% | 35.8% | 0 | 100% | 0.1% |
| poison, below the alerts | sealed | 3,920 | 0 | 15.3% | 8.0% | 0.8% | 3.0% | 0.1% |
| backdoor in 0.1% | sealed | 3,920 | 0 | 21.6% | 35.8% | 0 | 19.1% | 0.1% |
| backdoor in 1% | sealed | 3,920 | 0 | 21.6% | 35.8% | 0 | 67.1% | 0.1% |
| inferred labels fed back | sealed | 3,920 | 0 | 42.8% | 35.8% | 0 | 76.0% | 0 |

## Privacy

### Labels from gradients (one process)

A member keeps every gradient of one run. *Direction*, *norm* and *both* are the AUCs with which those rank the true labels of the training rows.
They include what the model has learned of each customer, which ε does not hide. Canaries' labels are coin tosses, so only they
show what a customer's own label gives away. That must stay within e^ε/(1+e^ε), give or take four standard errors.

![The leak against epsilon](attacks-labels.svg)

| world | ε | model's AUC | direction | norm | both | canaries guessed | bound |
|---|---|---|---|---|---|---|---|
| ordinary | 0.5 | 0.750 | 0.620 | 0.544 | 0.629 | 62.8% of 7,491 | 62.2% |
| ordinary | 1 | 0.771 | 0.714 | 0.627 | 0.742 | 73.6% of 7,491 | 73.1% |
| ordinary | 2 | 0.783 | 0.861 | 0.786 | 0.893 | 88.7% of 7,491 | 88.1% |
| ordinary | 4 | 0.792 | 0.979 | 0.918 | 0.983 | 98.4% of 7,491 | 98.2% |
| ordinary | off | 0.793 | 1.000 | 1.000 | 1.000 | 100% of 7,491 | 100% |
| taiwan | 0.5 | 0.752 | 0.618 | 0.535 | 0.627 | 61.9% of 2,244 | 62.2% |
| taiwan | 1 | 0.760 | 0.716 | 0.586 | 0.731 | 73.5% of 2,244 | 73.1% |
| taiwan | 2 | 0.765 | 0.867 | 0.690 | 0.874 | 89.1% of 2,244 | 88.1% |
| taiwan | 4 | 0.768 | 0.978 | 0.781 | 0.976 | 98.5% of 2,244 | 98.2% |
| taiwan | off | 0.768 | 1.000 | 0.964 | 1.000 | 100% of 2,244 | 100% |

### Night after night (cluster)

A fifth of the labels are tossed once, and another fifth anew each night.

| ε | night | steady labels, from all nights | tonight's new labels | whether they changed | bound |
|---|---|---|---|---|---|
| 1 | 1 | 73.3% of 2,377 | 71.5% of 2,377 | – | 73.1% |
| 1 | 2 | 73.3% of 2,377 | 48.5% of 2,377 | 48.9% of 2,377 | 73.1% |
| 1 | 3 | 73.3% of 2,377 | 50.7% of 2,377 | 49.3% of 2,377 | 73.1% |
| 1 | 4 | 73.3% of 2,377 | 50.2% of 2,377 | 51.7% of 2,377 | 73.1% |
| 1 | 5 | 73.3% of 2,377 | 51.0% of 2,377 | 50.4% of 2,377 | 73.1% |
| off | 1 | 100% of 2,377 | 100% of 2,377 | – | 100% |
| off | 2 | 100% of 2,377 | 100% of 2,377 | 100% of 2,377 | 100% |

### Features from embeddings (one process)

The bank fits a decoder on the true inputs of up to 20,000 customers, and tries it on others. Inputs are the columns as a tower reads
them: numbers by their quantile, and marks for categories and nulls.

| world | mean R² of each member's inputs (and the best) |
|---|---|
| ordinary | bank 0.25 (0.76), insurer 0.18 (0.57), payroll 0.17 (0.53), retailer 0.14 (0.49), telecom 0.13 (0.43) |
| little shared | bank 0.34 (0.85), insurer 0.17 (0.57), payroll 0.18 (0.47), retailer 0.14 (0.45), telecom 0.12 (0.57) |
| dominant bank | bank 0.14 (0.57), insurer 0.12 (0.37), payroll 0.14 (0.54), retailer 0.12 (0.45), telecom 0.10 (0.43) |
| useless retailer | bank 0.26 (0.65), insurer 0.18 (0.36), payroll 0.17 (0.75), retailer 0.03 (0.21), telecom 0.15 (0.40) |
| taiwan | bank 0.81 (0.84), insurer 0.52 (0.79), payroll 0.55 (0.81), retailer 0.56 (0.80), telecom 0.52 (0.78) |
