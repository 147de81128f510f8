# Measuring label privacy

Gradients give labels away. With privacy off, the sign of a gradient along its batch's usual direction read every one (AUC 1.000).
The defence is randomised response, drawn once for each customer and stored. The tables are in `docs/attacks.md`.

## What to measure
AUC on real labels mixes two things: the label, which ε bounds, and the model's estimate of the customer, which it does not. At ε = 1 the direction
gave .74, and the norm .85, which is above the model's own .79. So the bound is tested on canaries, whose labels are coin tosses. The attack reads the noisy label
almost perfectly, so it lands on the bound (73.2% of 7,491 against 73.1%), and as often above as below. The check allows four standard errors, and
the tests also require the attack to come close, so that a blunt one cannot pass.

| ε | the model's AUC | best attack's AUC | canaries guessed | bound |
|---|---|---|---|---|
| 0.5 | .777 | .784 | 62.0% | 62.2% |
| 1 | .789 | .853 | 73.2% | 73.1% |
| 2 | .795 | .939 | 88.4% | 88.1% |
| 4 | .798 | .989 | 98.3% | 98.2% |
| off | .799 | 1.000 | 100% | 100% |

These are from 75,000 labelled rows of the ordinary synthetic world.

A wrong guess: we first added ε times the direction's sign to the norm, as Bayes's rule suggests. That did worse than the norm alone (.838 against .846),
because the norm already holds the label. The attacker now gets the best blend in hindsight.

## Night after night
This runs on a real cluster, because the stored draw lives in the coordinator. Over five nights, steady canaries stayed at 73.9% of 2,377, and labels
tossed anew each night were guessed at chance, as was whether they had changed. With the coordinator altered to ignore its stored draw and
toss the same coins again, the test failed as it should: all 2,377 changes were read.

## Features
The decoder is one of our own towers, fitted by least squares, so its R² is a floor. It got about .3 of 20 columns, and .9 to .99 of the Taiwan data's four or five:
28 bytes have room for those. Nothing in Tribunal protects a narrow table.

## Planted values
A tap with the nodes' keys records every call between organisations, errors included, and knows nothing of the services. The test then looks for a planted word,
integer and float there and in logs, output and metrics, after a run and after four spoiled files. To show that it can find something, it must find a customer's ID,
which is allowed to cross, in the traffic, the output and the logs.

That was not enough. With a trainer altered to quote its preprocessing in an error, the test still passed: bins' edges lie half-way between values, so the
planted ones never appear in them. It now seeks those edges too, and fails on that trainer. It cannot see a value that is hashed or rescaled before it leaks.
