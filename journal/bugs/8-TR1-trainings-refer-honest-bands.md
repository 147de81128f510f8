# TR1. Trainings refer whole bands of honest customers (mostly fixed)

A tester, a model, found it before 8.0.0 was released. The fixes of X50 and X51 made it 2 to 8 times worse than in 7.0.0.

**Trigger.** Take `synth` with 20,000 customers, and cut the telecom and the insurer down to two columns of three bands each. Train five times, each time on another 70% of the labels, and change no row. The worst training gave an alert to up to 19% of customers.

**Cause.** A threshold mirrors the member's own rises. Nine bands give too few rises to show how far a training moves them, so the threshold stayed at its floor while a whole band fell.

**Fix.** In a training, a threshold is at least what the other members' rises show of its noise, up to 0.5 in log-odds. Over ten settings, the trainings with over 3% of alerts went from 22 of 40 to 3, and those with over 1% from 25 to 9. [The design](../alerts-and-trainings.md) has the numbers.

**Cost.** A member that tells little can tell a lie of up to 0.5 in log-odds after a noisy training. It always could, by making 0.12% of its rows riskier.

**Tests.** In `alerts::trainings`: `a_training_may_move_a_coarse_band_as_far_as_it_moves_the_other_members_views` and `a_band_that_falls_further_or_with_no_training_or_in_a_steady_one_has_replays`.

**Open.** A band that falls further is still referred, which was 11% of the customers at worst. A liar can send the very same embeddings, so no rule of the alerts can spare it. `alerts::open_bugs::new_weights_that_bring_a_band_to_where_the_others_see_it_raise_few_alerts` is expected to panic.
