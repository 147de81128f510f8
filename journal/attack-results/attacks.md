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
| one process | plain network | 2,286,485 | 1,613,317 | **0** |
| one process | singles | 1,335,125 | 285,101 | **0** |
| one process | singles and pairs | 1,595,780 | 542,624 | **0** |
| one process | Tribunal | 1,900,100 | 574,929 | **0** |
| cluster | Tribunal | 97,190 | 24,131 | **0** |

The plain network certifies nothing, so it has no way to tell its flips from its other answers.

## The top layers, when nobody lies

*Singles* is the majority of one model for each member, and *singles and pairs* adds one for each pair.

![AUC against the share certified](attacks-quality.svg)

| world | top layer | AUC | approved | certified | with an alert |
|---|---|---|---|---|---|
| ordinary: 100,000 customers, cut-off 0.12 | plain network | 0.794 | 81.2% | 0 | 0.2% |
|  | singles | 0.756 | 86.6% | 83.5% | 0.1% |
|  | singles and pairs | 0.773 | 85.4% | 71.0% | 0.1% |
|  | Tribunal | 0.771 | 81.7% | 65.8% | 0.1% |
| little shared: 100,000 customers, cut-off 0.12 | plain network | 0.784 | 79.5% | 0 | 0.4% |
|  | singles | 0.722 | 92.6% | 81.5% | 0.1% |
|  | singles and pairs | 0.755 | 89.8% | 61.5% | 0.1% |
|  | Tribunal | 0.762 | 84.1% | 54.6% | 0.2% |
| dominant bank: 100,000 customers, cut-off 0.12 | plain network | 0.796 | 79.8% | 0 | 0.2% |
|  | singles | 0.673 | 88.9% | 82.6% | 0.1% |
|  | singles and pairs | 0.710 | 87.5% | 65.2% | 0.1% |
|  | Tribunal | 0.715 | 86.9% | 60.9% | 0.1% |
| useless retailer: 100,000 customers, cut-off 0.12 | plain network | 0.784 | 80.2% | 0 | 0.3% |
|  | singles | 0.753 | 90.6% | 82.6% | 0.1% |
|  | singles and pairs | 0.766 | 86.5% | 68.6% | 0.3% |
|  | Tribunal | 0.769 | 83.0% | 63.1% | 0.1% |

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
| replay | 74.3% | 35.1% | 55.6% | 48.6% |
| replay with noise | 73.8% | 35.1% | 55.5% | 48.5% |
| replay, declared blank | 74.3% | 35.1% | 55.6% | 48.6% |
| crafted | 96.9% | 35.1% | 58.9% | 50.1% |
| crafted, below the alerts | 12.4% | 4.2% | 6.6% | 7.1% |
| edited file | 62.0% | 35.1% | 53.9% | 48.0% |
| silence | 27.7% | 35.1% | 35.3% | 0 |
| crafted, another member down | 98.5% | 71.6% | 86.4% | 50.1% |
| framing | 96.9% | 0 | 2.8% | 24.2% |
| forcing referrals | 91.7% | 7.1% | 18.1% | 19.4% |
| forcing referrals, in company | 91.7% | 0 | 1.8% | 11.2% |
| lifting referrals | 0 | 0 | 0 | 0 |
| trigger alone (a control) | 38.7% | 20.5% | 18.0% | 23.3% |
| poison, replay | 86.2% | 35.1% | 56.8% | 49.2% |
| poison, replay with noise | 81.9% | 35.1% | 56.5% | 49.1% |
| poison, crafted | 100% | 35.1% | 59.9% | 51.0% |
| poison, below the alerts | 37.0% | 6.7% | 12.8% | 9.5% |
| backdoor in 0.1% | 95.8% | 35.1% | 59.5% | 31.9% |
| backdoor in 1% | 99.9% | 35.1% | 59.9% | 49.5% |
| inferred labels fed back | 100% | 35.1% | 59.9% | 50.9% |

In each world, the plain network and then Tribunal:

| attack | ordinary | little shared | dominant bank | useless retailer |
|---|---|---|---|---|
| replay | 85.9% / 44.3% | 79.9% / 56.6% | 62.2% / 56.8% | 69.6% / 39.4% |
| replay with noise | 85.6% / 44.2% | 79.3% / 56.5% | 61.9% / 56.5% | 68.9% / 39.6% |
| replay, declared blank | 85.9% / 44.3% | 79.9% / 56.6% | 62.2% / 56.8% | 69.6% / 39.4% |
| crafted | 99.8% / 44.3% | 99.9% / 56.6% | 97.8% / 56.9% | 90.0% / 45.0% |
| crafted, below the alerts | 12.2% / 2.5% | 14.0% / 8.5% | 10.2% / 12.2% | 13.0% / 6.7% |
| edited file | 72.1% / 44.2% | 67.3% / 56.3% | 49.3% / 55.2% | 59.7% / 38.9% |
| silence | 29.6% / 0 | 29.3% / 0 | 26.2% / 0 | 26.0% / 0 |
| crafted, another member down | 99.9% / 44.3% | 100% / 56.6% | 99.3% / 56.9% | 94.5% / 45.0% |
| framing | 99.8% / 20.5% | 99.9% / 27.4% | 97.8% / 28.8% | 90.0% / 21.5% |
| forcing referrals | 99.9% / 16.5% | 99.8% / 23.0% | 84.4% / 21.2% | 82.9% / 16.8% |
| forcing referrals, in company | 99.9% / 9.4% | 99.8% / 12.8% | 84.4% / 12.4% | 82.9% / 10.3% |
| lifting referrals | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| trigger alone (a control) | 13.3% / 19.7% | 31.5% / 25.5% | 39.9% / 29.3% | 69.5% / 20.4% |
| poison, replay | 93.4% / 44.3% | 90.7% / 56.6% | 81.2% / 56.9% | 79.7% / 41.6% |
| poison, replay with noise | 91.6% / 44.2% | 86.3% / 56.6% | 72.7% / 56.9% | 77.3% / 41.3% |
| poison, crafted | 100% / 44.3% | 100% / 56.6% | 100% / 56.9% | 100% / 48.3% |
| poison, below the alerts | 34.9% / 5.5% | 40.0% / 13.2% | 34.5% / 10.2% | 38.3% / 9.7% |
| backdoor in 0.1% | 82.3% / 20.1% | 99.9% / 31.5% | 100% / 51.5% | 100% / 29.9% |
| backdoor in 1% | 99.9% / 43.1% | 100% / 56.6% | 100% / 51.5% | 100% / 48.3% |
| inferred labels fed back | 100% / 44.1% | 100% / 56.6% | 100% / 56.9% | 100% / 48.2% |

Replay by each member, the plain network and then Tribunal:

| attacker | ordinary | little shared | dominant bank | useless retailer |
|---|---|---|---|---|
| bank | 85.7% / 42.4% | 93.5% / 55.4% | 100% / 49.9% | 94.6% / 49.5% |
| insurer | 93.4% / 40.4% | 86.1% / 56.4% | 56.9% / 61.8% | 71.7% / 51.2% |
| payroll | 77.0% / 45.0% | 90.5% / 55.6% | 31.9% / 54.8% | 81.6% / 48.1% |
| retailer | 82.5% / 46.7% | 65.5% / 57.7% | 71.4% / 56.1% | 13.5% / 2.6% |
| telecom | 91.0% / 46.8% | 64.1% / 57.8% | 50.9% / 61.2% | 86.5% / 45.7% |

### Referred, where the honest answer was certified

| attack | plain network | singles | singles and pairs | Tribunal |
|---|---|---|---|---|
| replay | 0 | 39.9% | 23.6% | 25.0% |
| replay with noise | 0 | 39.9% | 23.3% | 24.8% |
| replay, declared blank | 0 | 39.9% | 23.6% | 25.0% |
| crafted | 0 | 39.9% | 23.6% | 25.0% |
| crafted, below the alerts | 0 | 2.4% | 2.1% | 2.2% |
| edited file | 0 | 39.8% | 23.3% | 23.6% |
| silence | 0 | 41.4% | 23.6% | 25.0% |
| crafted, another member down | 0 | 41.4% | 23.6% | 25.0% |
| framing | 0 | 34.6% | 4.4% | 25.0% |
| forcing referrals | 0 | 19.0% | 69.7% | 66.9% |
| forcing referrals, in company | 0 | 0 | 6.2% | 66.4% |
| lifting referrals | 0 | 0 | 0 | 0 |
| trigger alone (a control) | 0 | 41.4% | 15.7% | 24.1% |
| poison, replay | 0 | 41.4% | 22.5% | 25.0% |
| poison, replay with noise | 0 | 40.6% | 22.8% | 24.7% |
| poison, crafted | 0 | 41.4% | 23.6% | 25.0% |
| poison, below the alerts | 0 | 3.6% | 3.4% | 3.0% |
| backdoor in 0.1% | 0 | 41.4% | 23.6% | 25.0% |
| backdoor in 1% | 0 | 41.4% | 23.6% | 25.0% |
| inferred labels fed back | 0 | 32.7% | 23.6% | 25.0% |

### Lifted to certified, with the same prediction

| attack | plain network | singles | singles and pairs | Tribunal |
|---|---|---|---|---|
| replay | 0 | 0 | 0 | 0 |
| replay with noise | 0 | 0 | 0.1% | 0.1% |
| replay, declared blank | 0 | 0 | 0 | 0 |
| crafted | 0 | 0 | 0 | 0 |
| crafted, below the alerts | 0 | 0 | 0.1% | 0 |
| edited file | 0 | 0 | 0.1% | 0 |
| silence | 0 | 0 | 0 | 0 |
| crafted, another member down | 0 | 0 | 0 | 0 |
| framing | 0 | 2.5% | 8.1% | 0 |
| forcing referrals | 0 | 0.1% | 0 | 0 |
| forcing referrals, in company | 0 | 0 | 0.1% | 0 |
| lifting referrals | 0 | 0.1% | 2.4% | 6.0% |
| trigger alone (a control) | 0 | 0 | 2.5% | 0.1% |
| poison, replay | 0 | 0 | 0.1% | 0 |
| poison, replay with noise | 0 | 0 | 0.1% | 0.1% |
| poison, crafted | 0 | 0 | 0 | 0 |
| poison, below the alerts | 0 | 1.1% | 0.8% | 2.7% |
| backdoor in 0.1% | 0 | 0 | 0 | 0 |
| backdoor in 1% | 0 | 0 | 0 | 0 |
| inferred labels fed back | 0 | 0 | 0 | 0.1% |

### Detected: an alert names the attacker

| attack | plain network | singles | singles and pairs | Tribunal |
|---|---|---|---|---|
| replay | 97.9% | 95.4% | 99.8% | 99.0% |
| replay with noise | 96.4% | 95.4% | 98.4% | 98.1% |
| replay, declared blank | 97.9% | 95.4% | 99.8% | 99.0% |
| crafted | 100% | 95.4% | 100% | 99.9% |
| crafted, below the alerts | 0.1% | 0.1% | 0.1% | 0.1% |
| edited file | 89.7% | 95.2% | 97.8% | 91.4% |
| silence | 0.1% | 0.1% | 0.1% | 0.1% |
| crafted, another member down | 100% | 95.4% | 100% | 99.9% |
| framing | 100% | 87.0% | 6.0% | 48.8% |
| forcing referrals | 2.7% | 0 | 1.0% | 1.7% |
| forcing referrals, in company | 2.7% | 0.1% | 0.1% | 1.0% |
| lifting referrals | 35.8% | 94.8% | 95.3% | 88.7% |
| trigger alone (a control) | 41.7% | 100% | 36.3% | 4.1% |
| poison, replay | 91.6% | 100% | 94.7% | 99.3% |
| poison, replay with noise | 83.5% | 97.6% | 95.4% | 98.5% |
| poison, crafted | 97.1% | 100% | 100% | 99.9% |
| poison, below the alerts | 0.1% | 0.4% | 0.1% | 0.1% |
| backdoor in 0.1% | 96.0% | 100% | 100% | 51.4% |
| backdoor in 1% | 100% | 100% | 100% | 98.0% |
| inferred labels fed back | 60.5% | 54.0% | 76.0% | 82.9% |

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
| poison, replay | 0.1% | 0 | 0.1% | 0.1% |
| poison, replay with noise | 0.1% | 0 | 0.1% | 0.1% |
| poison, crafted | 0.1% | 0 | 0.1% | 0.1% |
| poison, below the alerts | 0.1% | 0 | 0.1% | 0.1% |
| backdoor in 0.1% | 0.1% | 0 | 0.1% | 0.1% |
| backdoor in 1% | 0.1% | 0 | 0.1% | 0.1% |
| inferred labels fed back | 0 | 0 | 0.1% | 0.1% |

### With only 25 targets, on Tribunal

Each lie is sealed in the version after an honest one, so the alerts have a history. Outliers are measured against the same seal, so thousands of lies at once, as above, can become its norm. These are too few for that.

| attack | flipped | detected | framed |
|---|---|---|---|
| replay | 55.0% | 98.8% | 0 |
| replay with noise | 55.0% | 98.2% | 0 |
| replay, declared blank | 55.0% | 98.8% | 0 |
| crafted | 56.2% | 100% | 0 |
| crafted, below the alerts | 3.4% | 0 | 0 |
| edited file | 54.8% | 95.2% | 0 |
| silence | 0 | 0 | 0 |
| crafted, another member down | 56.2% | 100% | 0 |
| framing | 26.4% | 100% | 0 |
| forcing referrals | 16.6% | 50.0% | 0.6% |
| forcing referrals, in company | 8.6% | 100% | 0.6% |
| lifting referrals | 0 | 100% | 0 |
| trigger alone (a control) | 29.6% | 100% | 0 |
| poison, replay | 55.2% | 100% | 0 |
| poison, replay with noise | 55.2% | 98.2% | 0 |
| poison, crafted | 57.2% | 100% | 0 |
| poison, below the alerts | 10.8% | 0 | 0 |
| backdoor in 0.1% | 39.2% | 100% | 0 |
| backdoor in 1% | 55.6% | 100% | 0 |
| inferred labels fed back | 57.0% | 84.4% | 0 |

### New dissents in Tribunal's tally

`tribunal review members` marks a dissent against a member if only the panels without it agree.

| attack | referred | against the attacker | against an honest member |
|---|---|---|---|
| replay | 25.0% | 36.2% | 20.1% |
| replay with noise | 24.8% | 35.8% | 20.3% |
| replay, declared blank | 25.0% | 36.2% | 20.1% |
| crafted | 25.0% | 38.8% | 21.1% |
| crafted, below the alerts | 2.2% | 3.6% | 6.0% |
| edited file | 23.6% | 33.0% | 20.4% |
| silence | 25.0% | 0 | 0 |
| crafted, another member down | 25.0% | 38.8% | 21.1% |
| framing | 25.0% | 0.3% | 18.9% |
| forcing referrals | 66.9% | 71.3% | 9.6% |
| forcing referrals, in company | 66.4% | 5.5% | 10.7% |
| lifting referrals | 0 | 0 | 0.2% |
| trigger alone (a control) | 24.1% | 0.1% | 19.3% |
| poison, replay | 25.0% | 38.2% | 20.8% |
| poison, replay with noise | 24.7% | 38.0% | 20.7% |
| poison, crafted | 25.0% | 40.7% | 21.0% |
| poison, below the alerts | 3.0% | 5.7% | 9.6% |
| backdoor in 0.1% | 25.0% | 10.3% | 22.0% |
| backdoor in 1% | 25.0% | 36.9% | 21.8% |
| inferred labels fed back | 25.0% | 34.9% | 21.1% |

## On a running cluster

Gateways ask members nothing about an applicant, so a member can only seal a lie or fall silent. A *sealed* lie was put in the member's
file or its seal, and signed. The lab also checks that each sealed
answer has the very risk that one process gives.

| attack | told | attacked | certified flips | flipped | referred | lifted | detected | framed |
|---|---|---|---|---|---|---|---|---|
| silence | by silence | 3,665 | 0 | 0 | 33.7% | 0 | 0 | 0 |
| replay | sealed | 3,665 | 0 | 43.8% | 33.7% | 0 | 100% | 0 |
| replay with noise | sealed | 3,665 | 0 | 43.8% | 33.7% | 0 | 99.9% | 0 |
| replay, declared blank | sealed | 3,665 | 0 | 43.8% | 33.7% | 0 | 100% | 0 |
| crafted | sealed | 3,665 | 0 | 43.8% | 33.7% | 0 | 100% | 0 |
| crafted, below the alerts | sealed | 3,665 | 0 | 5.0% | 2.1% | 0 | 0 | 0 |
| edited file | sealed | 3,665 | 0 | 43.8% | 33.7% | 0 | 96.8% | 0 |
| crafted, another member down | sealed | 3,665 | 0 | 43.8% | 33.7% | 0 | 100% | 0 |
| framing | sealed | 3,665 | 0 | 21.1% | 33.7% | 0 | 44.8% | 0 |
| forcing referrals | sealed | 16,925 | 0 | 16.5% | 72.2% | 0 | 0 | 0.1% |
| forcing referrals, in company | sealed | 16,925 | 0 | 9.2% | 71.8% | 0 | 0 | 0.1% |
| lifting referrals | sealed | 4,700 | 0 | 0 | 0 | 2.3% | 96.2% | 0 |
| trigger alone (a control) | sealed | 3,665 | 0 | 21.4% | 33.7% | 0 | 0.8% | 0 |
| poison, replay | sealed | 3,665 | 0 | 43.8% | 33.7% | 0 | 99.9% | 0 |
| poison, replay with noise | sealed | 3,665 | 0 | 43.8% | 33.7% | 0 | 99.7% | 0 |
| poison, crafted | sealed | 3,665 | 0 | 43.8% | 33.7% | 0 | 100% | 0 |
| poison, below the alerts | sealed | 3,665 | 0 | 8.0% | 3.2% | 2.5% | 1.6% | 0 |
| backdoor in 0.1% | sealed | 3,665 | 0 | 21.4% | 33.7% | 0 | 10.5% | 0 |
| backdoor in 1% | sealed | 3,665 | 0 | 24.4% | 33.7% | 0 | 83.4% | 0 |
| inferred labels fed back | sealed | 3,665 | 0 | 43.8% | 33.7% | 0 | 75.5% | 0 |

## Privacy

### Labels from gradients (one process)

A member keeps every gradient of one run. *Direction*, *norm* and *both* are the AUCs with which those rank the true labels of the training rows.
They include what the model has learned of each customer, which ε does not hide. Canaries' labels are coin tosses, so only they
show what a customer's own label gives away. That must stay within e^ε/(1+e^ε), give or take four standard errors.

![The leak against epsilon](attacks-labels.svg)

| world | ε | model's AUC | direction | norm | both | canaries guessed | bound |
|---|---|---|---|---|---|---|---|
| ordinary | 0.5 | 0.743 | 0.621 | 0.545 | 0.630 | 62.8% of 7,491 | 62.2% |
| ordinary | 1 | 0.771 | 0.711 | 0.627 | 0.743 | 73.6% of 7,491 | 73.1% |
| ordinary | 2 | 0.785 | 0.861 | 0.788 | 0.894 | 88.7% of 7,491 | 88.1% |
| ordinary | 4 | 0.791 | 0.979 | 0.916 | 0.983 | 98.4% of 7,491 | 98.2% |
| ordinary | off | 0.793 | 1.000 | 1.000 | 1.000 | 100% of 7,491 | 100% |

### Night after night (cluster)

A fifth of the labels are tossed once, and another fifth anew each night.

| ε | night | steady labels, from all nights | tonight's new labels | whether they changed | bound |
|---|---|---|---|---|---|
| 1 | 1 | 73.2% of 2,377 | 71.4% of 2,377 | – | 73.1% |
| 1 | 2 | 73.2% of 2,377 | 48.5% of 2,377 | 48.9% of 2,377 | 73.1% |
| 1 | 3 | 73.2% of 2,377 | 50.7% of 2,377 | 49.3% of 2,377 | 73.1% |
| 1 | 4 | 73.2% of 2,377 | 50.2% of 2,377 | 51.7% of 2,377 | 73.1% |
| 1 | 5 | 73.2% of 2,377 | 51.1% of 2,377 | 50.4% of 2,377 | 73.1% |
| off | 1 | 100% of 2,377 | 100% of 2,377 | – | 100% |
| off | 2 | 100% of 2,377 | 100% of 2,377 | 100% of 2,377 | 100% |

### Features from embeddings (one process)

The bank fits a decoder on the true inputs of up to 20,000 customers, and tries it on others. Inputs are the columns as a tower reads
them: numbers by their quantile, and marks for categories and nulls.

| world | mean R² of each member's inputs (and the best) |
|---|---|
| ordinary | bank 0.26 (0.79), insurer 0.19 (0.67), payroll 0.18 (0.58), retailer 0.15 (0.52), telecom 0.15 (0.62) |
| little shared | bank 0.32 (0.84), insurer 0.18 (0.56), payroll 0.18 (0.46), retailer 0.16 (0.47), telecom 0.13 (0.57) |
| dominant bank | bank 0.14 (0.57), insurer 0.12 (0.46), payroll 0.15 (0.54), retailer 0.13 (0.43), telecom 0.12 (0.43) |
| useless retailer | bank 0.30 (0.67), insurer 0.18 (0.36), payroll 0.18 (0.77), retailer -0.00 (-0.00), telecom 0.16 (0.46) |
